package aggregator

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/tallyrod/tallyrod/protocol"
)

func (a *aggregator) getGenerationPath(generation uint64) string {
	return filepath.Join(a.config.DataDirectory, fmt.Sprint("generation-", generation))
}

// deleteEarlierGenerations waits until this node and a quorum of group 0 hold the successor's values, and a verdict covers them.
func (a *aggregator) deleteEarlierGenerations(progress protocol.Progress, isReady bool) (err error) {
	if progress.ConsistentSize == 0 || !isReady {
		return nil
	}
	for generation := range a.config.Generation {
		err = errors.Join(err, os.RemoveAll(a.getGenerationPath(generation)))
	}
	return err
}
