//go:build !unix

package inbound

import "math"

func getConnectionLimit() int { return math.MaxInt32 }
