// Package server is one replica of the storage provider's cluster.
package server

import (
	"context"
	"errors"
)

// Run serves until ctx ends or the replica fails.
func Run(_ context.Context, config Config) error {
	return errors.Join(config.normalize(), errors.ErrUnsupported)
}
