//go:build !unix

package inbound

import "math"

// GetConnectionLimit returns no limit, because this platform has none on descriptors.
func GetConnectionLimit() int { return math.MaxInt32 }
