// Package aggregator is the node that collects attestations, replays the log and posts to the ledger.
package aggregator

import (
	"context"
	"errors"
)

// Run runs an aggregator until ctx ends.
func Run(context.Context, Config) error { return errors.New("the aggregator is not implemented yet") }
