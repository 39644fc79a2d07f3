// Package migration replaces a directory's log with a successor that has every saved write.
//
// The owner first retires the log, which fixes its saved head. The later writes
// are then replayed into the successor's initial state, before it is registered,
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
	"time"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/directory"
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
	// DeleteMissingValues deletes the keys whose latest saved value no one provides. It is off by
	// default because a server that is merely down would then cost saved data; turn it on
	// when the old provider is gone or withholds (journal/migration.md).
	DeleteMissingValues bool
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

// MissingValuesError lists the keys whose latest saved value no one provided.
type MissingValuesError struct{ Keys []string }

func (e *MissingValuesError) Error() string {
	const maxListedKeys = 20
	return fmt.Sprintf("neither the mirror nor a server has the saved value of %d keys, among them %q", len(e.Keys), e.Keys[:min(len(e.Keys), maxListedKeys)])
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
	base, err := mirror.Open(m.Mirror, log.Descriptor())
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, base.Close()) }()
	if !log.Retired {
		// Retirement cannot be undone, so a trial comes first.
		m.OnStep("checking that the mirror can provide every saved write")
		if _, err := m.buildState(ctx, base, log); err != nil {
			return nil, fmt.Errorf("the log is unchanged: %w", err)
		}
		m.OnStep(fmt.Sprintf("retiring generation %d and waiting for finality", log.Descriptor().Generation))
		if log, err = m.retireLog(ctx, log.ID); err != nil {
			return nil, err
		}
	}
	m.OnStep("replaying the later writes and writing the initial state")
	state, err := m.buildState(ctx, base, log)
	if err != nil {
		return nil, fmt.Errorf("the log is retired and has no successor yet: %w", err)
	}
	return m.writeFiles(state, log.Progress.Saved)
}

func (m *migration) buildState(ctx context.Context, base *mirror.Mirror, log *contract.LogState) (*replayedState, error) {
	if err := base.CatchUp(ctx, m.remote, log, m.remote.FetchSize(ctx, log), catchUpTimeout); err != nil {
		return nil, err
	}
	state, err := replayLog(ctx, m.remote, base, log)
	if err != nil {
		return nil, err
	}
	keys, err := state.deleteMissingValues(m.OwnerKey)
	if err == nil && len(keys) > 0 && !m.DeleteMissingValues {
		return nil, &MissingValuesError{keys}
	}
	return state, err
}

func (m *migration) writeFiles(state *replayedState, saved protocol.TreeHead) (_ *Summary, err error) {
	summary := &Summary{
		FormatVersion: protocol.FormatVersion, Descriptor: m.successor.BuildLogConfiguration().Descriptor,
		AuditedSize: state.base.Store.Size(), Saved: saved, WriteCounts: map[Outcome]int{},
	}
	if summary.Descriptor.InitialStateRoot, err = state.computeRoot(); err != nil {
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

// linkInitialStates gives every node the file of the first node of its role.
func (m *migration) linkInitialStates() error {
	for _, n := range m.successor.Nodes {
		if first := m.successor.ListNodes(n.Role)[0]; n != first {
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
