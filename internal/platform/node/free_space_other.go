//go:build !linux && !darwin

package node

import "errors"

func getFreeBytes(string) (uint64, error) { return 0, errors.ErrUnsupported }
