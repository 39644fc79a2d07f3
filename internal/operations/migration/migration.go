// Package migration replaces a directory's log with a successor that has every saved or confirmed write.
//
// The owner first retires the log, on the ledger, which fixes its saved head, and at the
// aggregators, which stop cosigning. The later writes are then
// replayed into the successor's initial state, before it is registered,
// so no client can read the successor without them. docs/data.md has the procedure.
package migration

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/directory"
	"github.com/tallyrod/tallyrod/internal/directory/follow"
	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/operations/mirror"
	"github.com/tallyrod/tallyrod/internal/platform/durable"
	"github.com/tallyrod/tallyrod/protocol"
)

// Names of the files that a migration adds to the successor's deployment directory.
const (
	// LaterWritesFileName has one LaterWrite per line.
	LaterWritesFileName = "later-writes.jsonl"
	// summaryFileName is written last. Once it exists, the initial state never changes.
	summaryFileName = "migration.json"
)

// catchUpTimeout keeps a slow server from delaying a migration without end.
const catchUpTimeout = 10 * time.Minute

// Options configures Run.
type Options struct {
	OwnerKey *protocol.PrivateKey
	// Mirror needs its Logger.
	Mirror mirror.Options
	// DeleteMissingValues deletes the keys whose latest value no one provides. It is off by
	// default because a node that is merely down would then cost data; turn it on
	// when the old provider is gone or withholds (journal/migration.md).
	DeleteMissingValues bool
	// WithoutAggregators goes on without the last heads of 2f+1 aggregators. It is off by default because the successor may
	// then lack confirmed writes that were not saved; turn it on when they are gone for good (journal/migration.md).
	WithoutAggregators bool
	// PrepareOnly stops before the successor is registered.
	PrepareOnly bool
	// OnStep receives a sentence before each step.
	OnStep func(description string)
}

// Summary describes the successor's initial state.
type Summary struct {
	FormatVersion uint64                 `json:"format_version"`
	Descriptor    protocol.LogDescriptor `json:"descriptor"`
	// AuditedSize is where the later writes start in the old log, and Saved is its last saved head.
	AuditedSize uint64            `json:"audited_size"`
	Saved       protocol.TreeHead `json:"saved"`
	// WriteCounts counts the later writes.
	WriteCounts map[Outcome]int `json:"write_counts"`
}

// MissingValuesError lists the keys whose latest value no one provided.
type MissingValuesError struct{ Keys []string }

func (e *MissingValuesError) Error() string {
	const maxListedKeys = 20
	return fmt.Sprintf("neither the mirror nor any node has the latest value of %d keys, among them %q", len(e.Keys), e.Keys[:min(len(e.Keys), maxListedKeys)])
}

type migration struct {
	Options
	remote    *mirror.Remote
	successor *deployment.Deployment
}

// Run migrates to successor, a deployment from [deployment.CreateSuccessor]. A rerun resumes it.
func Run(ctx context.Context, remote *mirror.Remote, successor *deployment.Deployment, options Options) (*Summary, error) {
	m := &migration{options, remote, successor}
	summary, err := m.readSummary()
	if errors.Is(err, fs.ErrNotExist) {
		summary, err = m.prepare(ctx)
	}
	if err != nil || m.PrepareOnly {
		return summary, err
	}
	m.OnStep(fmt.Sprintf("registering generation %d and waiting for finality", summary.Descriptor.Generation))
	return summary, m.registerSuccessor(ctx, summary.Descriptor)
}

func (m *migration) getPath(name string) string { return filepath.Join(m.successor.Directory, name) }

func (m *migration) readSummary() (*Summary, error) {
	content, err := os.ReadFile(m.getPath(summaryFileName))
	if err != nil {
		return nil, err
	}
	summary := new(Summary)
	if err := protocol.DecodeVersionedJSON(content, summary); err != nil {
		return nil, fmt.Errorf("%s: %w", m.getPath(summaryFileName), err)
	}
	return summary, nil
}

// prepare retires the log and writes the successor's initial state.
func (m *migration) prepare(ctx context.Context) (_ *Summary, err error) {
	log := m.remote.GetFinalState().LatestLog()
	if actual, expected := m.successor.Description.Generation, log.Descriptor().Generation+1; actual != expected {
		return nil, fmt.Errorf("%s describes generation %d; the next generation is %d", m.successor.Directory, actual, expected)
	}
	base, err := m.remote.OpenMirror(ctx, m.Mirror, log.Descriptor())
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, base.Close()) }()
	network := m.remote.NewNetwork(log.ID, m.Mirror.Logger)
	if !log.Retired {
		// Retirement cannot be undone, so a trial comes first.
		m.OnStep("copying every saved write")
		if err := m.runTrial(ctx, network, base, log); err != nil {
			return nil, fmt.Errorf("the log is unchanged: %w", err)
		}
	}
	m.OnStep(fmt.Sprintf("retiring generation %d and waiting for finality", log.Descriptor().Generation))
	var lastHeads []protocol.LastHead
	var stopping sync.WaitGroup
	stopping.Go(func() { lastHeads = m.stopCosigning(ctx, log) })
	retired, err := m.retireLog(ctx, log.ID)
	if stopping.Wait(); err != nil {
		return nil, err
	}
	m.OnStep("replaying the later writes and writing the initial state")
	state, err := m.buildState(ctx, network, base, retired, lastHeads)
	if err != nil {
		return nil, fmt.Errorf("the log is retired and has no successor yet: %w", err)
	}
	return m.writeFiles(state)
}

// runTrial requires every saved write and a quorum of aggregators.
func (m *migration) runTrial(ctx context.Context, network *follow.Network, base *mirror.Mirror, log *contract.LogState) error {
	if !m.WithoutAggregators {
		if err := checkAggregators(ctx, network); err != nil {
			return err
		}
	}
	state, err := m.replaySaved(ctx, network, base, log, log.Progress.Saved.Size)
	if err != nil {
		return err
	}
	return m.completeValues(ctx, network, state)
}

func (m *migration) buildState(ctx context.Context, network *follow.Network, base *mirror.Mirror, log *contract.LogState, lastHeads []protocol.LastHead) (*replayedState, error) {
	branches, err := m.fetchConfirmed(ctx, network, log, lastHeads)
	if err != nil {
		return nil, err
	}
	state, err := m.replaySaved(ctx, network, base, log, m.remote.FetchSize(ctx, log))
	if err == nil {
		err = state.replayUnsaved(branches)
	}
	if err != nil {
		return nil, err
	}
	return state, m.completeValues(ctx, network, state)
}

// replaySaved lets the mirror fetch up to size entries, and returns the state at the saved head of log.
func (m *migration) replaySaved(ctx context.Context, network *follow.Network, base *mirror.Mirror, log *contract.LogState, size uint64) (*replayedState, error) {
	if err := base.CatchUp(ctx, m.remote, log, size, catchUpTimeout); err != nil {
		return nil, err
	}
	state := newReplayedState(base, log.Progress.Saved)
	return state, state.replaySaved(ctx, network)
}

func (m *migration) completeValues(ctx context.Context, network *follow.Network, state *replayedState) error {
	if err := state.fetchMissingValues(ctx, network); err != nil {
		return err
	}
	keys, err := state.deleteMissingValues(m.OwnerKey)
	if err == nil && len(keys) > 0 && !m.DeleteMissingValues {
		return &MissingValuesError{keys}
	}
	return err
}

func (m *migration) writeFiles(state *replayedState) (_ *Summary, err error) {
	summary := &Summary{
		FormatVersion: protocol.FormatVersion, Descriptor: m.successor.BuildLogConfiguration().Descriptor,
		AuditedSize: state.base.Store.Size(), Saved: state.saved, WriteCounts: map[Outcome]int{},
	}
	if summary.Descriptor.InitialStateRoot, err = state.ComputeRoot(); err != nil {
		return nil, err
	}
	serverPath, aggregatorPath := m.successor.ListNodes(deployment.RoleServer)[0].InitialStatePath(), m.successor.ListNodes(deployment.RoleAggregator)[0].InitialStatePath()
	err = durable.StreamFile(serverPath, 0o600, func(serverFile *os.File) error {
		return durable.StreamFile(aggregatorPath, 0o600, func(aggregatorFile *os.File) error {
			return state.writeInitialState(directory.NewInitialStateWriter(serverFile, true), directory.NewInitialStateWriter(aggregatorFile, false))
		})
	})
	if err != nil {
		return nil, err
	}
	if err := errors.Join(m.linkInitialStates(), m.writeLaterWrites(state.laterWrites, summary), state.base.LoadSuccessor(summary.Descriptor, serverPath)); err != nil {
		return nil, err
	}
	return summary, deployment.CreateFile(m.getPath(summaryFileName), summary)
}

// writeInitialState writes every record to each of outputs.
func (s *replayedState) writeInitialState(outputs ...*directory.InitialStateWriter) error {
	err := s.VisitRecords(true, func(page *protocol.RecordsResponse) (err error) {
		for _, output := range outputs {
			err = errors.Join(err, output.WritePage(*page))
		}
		return err
	})
	for _, output := range outputs {
		err = errors.Join(err, output.Finish())
	}
	return err
}

// linkInitialStates gives every node the file of the first node of its role.
func (m *migration) linkInitialStates() error {
	for _, n := range m.successor.Nodes {
		if first := m.successor.ListNodes(n.Role)[0]; n != first && n.Role != deployment.RoleEdge {
			if err := errors.Join(os.RemoveAll(n.InitialStatePath()), os.Link(first.InitialStatePath(), n.InitialStatePath())); err != nil {
				return err
			}
		}
	}
	return nil
}

func (m *migration) writeLaterWrites(writes []LaterWrite, summary *Summary) error {
	return durable.StreamFile(m.getPath(LaterWritesFileName), 0o600, func(file *os.File) error {
		output := bufio.NewWriter(file)
		encoder := json.NewEncoder(output)
		for _, write := range writes {
			summary.WriteCounts[write.Outcome]++
			if err := encoder.Encode(write); err != nil {
				return err
			}
		}
		return output.Flush()
	})
}
