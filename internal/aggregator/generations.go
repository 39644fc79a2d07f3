package aggregator

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/protocol"
)

// Subdirectories of a generation's directory.
const (
	attestationsDirectoryName = "attestations"
	auditDirectoryName        = "audit"
	logDirectoryName          = "log"
	// separateValuesDirectoryName exists only in the data of earlier releases.
	separateValuesDirectoryName = "values"
)

func (a *aggregator) getGenerationPath(generation uint64) string {
	return filepath.Join(a.config.DataDirectory, fmt.Sprint("generation-", generation))
}

// findValuesDirectory returns the directory with values that the earlier log at path does not need for its proofs.
func findValuesDirectory(path string) string {
	if _, err := os.Stat(filepath.Join(path, separateValuesDirectoryName)); err == nil {
		return filepath.Join(path, separateValuesDirectoryName)
	}
	return filepath.Join(path, logDirectoryName, directory.BlobDirectoryName)
}

// findRetainedArchive returns the read-only archive of generation, or nil if it is known to have no attestation within AttestationRetention.
func (a *aggregator) findRetainedArchive(generation uint64) *archive {
	retained := &archive{path: filepath.Join(a.getGenerationPath(generation), attestationsDirectoryName)}
	epochs, err := retained.listEpochs()
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return retained
	} else if len(epochs) == 0 {
		return nil
	}
	if info, err := os.Stat(retained.getFilePath(epochs[len(epochs)-1])); err == nil && time.Since(info.ModTime()) >= a.config.AttestationRetention {
		return nil
	}
	return retained
}

// listEarlierLogs returns the earlier logs with retained attestations. Each needs a call of runEarlierLog.
func (a *aggregator) listEarlierLogs() (logs []*earlierLog) {
	for generation := range a.config.Generation {
		if retained := a.findRetainedArchive(generation); retained != nil {
			earlier := &earlierLog{generation: generation, archive: retained, closed: make(chan struct{})}
			earlier.ctx, earlier.cancel = context.WithCancel(a.ctx)
			logs = append(logs, earlier)
		}
	}
	return logs
}

// deleteEarlierGenerations waits until this node and a quorum of group 0 hold the successor's values, and a verdict covers them.
// It deletes only the large values of a log whose attestations are still retained.
func (a *aggregator) deleteEarlierGenerations(progress protocol.Progress, isReady bool) (err error) {
	if progress.ConsistentSize == 0 || !isReady {
		return nil
	}
	for generation := range a.config.Generation {
		path := a.getGenerationPath(generation)
		if a.findRetainedArchive(generation) != nil {
			path = findValuesDirectory(path)
		} else {
			a.closeEarlierLog(generation)
		}
		err = errors.Join(err, os.RemoveAll(path))
	}
	return err
}

// freeFullDisk deletes earlier logs from a full disk, which prevents both readiness and a verdict, once this node
// or a quorum of group 0 holds the successor's values. One call deletes their large values, and the next their other data.
// A low disk, which prevents only writes, waits for the verdict.
func (a *aggregator) freeFullDisk(view *ledgerView) (err error) {
	if !a.log.isDiskLow.Load() || (view.final.Progress.ConsistentSize == 0 && (!a.log.isDiskFull.Load() || !view.needsValues(a.log.self) || a.findMissingData(view) != "")) {
		return nil
	}
	for generation := range a.config.Generation {
		path := findValuesDirectory(a.getGenerationPath(generation))
		if _, statErr := os.Stat(path); errors.Is(statErr, os.ErrNotExist) {
			path = a.getGenerationPath(generation)
			a.closeEarlierLog(generation)
		}
		err = errors.Join(err, os.RemoveAll(path))
	}
	return err
}

func (a *aggregator) closeEarlierLog(generation uint64) {
	for _, earlier := range a.earlierLogs {
		if earlier.generation == generation {
			earlier.cancel()
			<-earlier.closed
		}
	}
}
