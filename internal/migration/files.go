package migration

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/platform/durable"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/protocol"
)

// checkOutput finds, before the retirement, what would keep writeFiles from completing the nodes' directories.
func (m *migration) checkOutput() error {
	for _, n := range m.successor.Nodes {
		for _, path := range []string{n.ConfigPath(), filepath.Join(n.Directory, deployment.GenesisFileName)} {
			if _, err := os.Stat(path); err != nil {
				return fmt.Errorf("%w; use another --output-directory", err)
			}
		}
	}
	path := m.getPath(".link-check")
	err := durable.ReplaceFile(path, nil, 0o600)
	if err == nil {
		err = errors.Join(os.RemoveAll(path+"-copy"), os.Link(path, path+"-copy"), os.RemoveAll(path+"-copy"), os.Remove(path))
	}
	return err
}

// writeFiles writes everything but the summary that it returns.
func (m *migration) writeFiles(state *replayedState, previous protocol.LogDescriptor) (_ *Summary, err error) {
	summary := &Summary{
		FormatVersion: protocol.FormatVersion, Descriptor: m.successor.BuildLogConfiguration().Descriptor,
		AuditedSize: state.base.Store.Size(), Saved: state.saved, WriteCounts: map[Outcome]int{},
	}
	activation, err := state.ReadRecord(protocol.ActivationKey)
	if err != nil {
		return nil, err
	}
	summary.Descriptor.WriteNonce = previous.DeriveWriteNonce(m.successor.Genesis.ID(), m.keepsConfirmedWrites(state), activation != nil)
	if summary.Descriptor.InitialStateRoot, err = state.ComputeRoot(); err != nil {
		return nil, err
	}
	store, err := state.CreateSuccessor(summary.Descriptor)
	if err != nil {
		return nil, err
	}
	path := m.successor.ListNodes(deployment.RoleServer)[0].InitialStatePath()
	err = durable.StreamFile(path, 0o600, func(file *os.File) error {
		return writeInitialState(store.VisitRecords, directory.NewInitialStateWriter(file, true))
	})
	if err := errors.Join(err, store.Close()); err != nil {
		return nil, err
	}
	return summary, errors.Join(m.linkInitialState(path), m.writeLaterWrites(state.laterWrites, summary))
}

// keepsConfirmedWrites reports whether state certainly has every confirmed write, or a later write of its key by a client.
func (m *migration) keepsConfirmedWrites(state *replayedState) bool {
	isDeleted := func(write LaterWrite) bool {
		return write.Outcome == OutcomeValueMissing || write.Outcome == OutcomeConflict
	}
	return !m.WithoutAggregators && !m.Mirror.TrustsProvider && !slices.ContainsFunc(state.laterWrites, isDeleted)
}

func writeInitialState(visitRecords func(withValues bool, visit func(*protocol.RecordsResponse) error) error, output *directory.InitialStateWriter) error {
	return errors.Join(visitRecords(true, func(page *protocol.RecordsResponse) error { return output.WritePage(*page) }), output.Finish())
}

// linkInitialState gives every other server and aggregator the file at path.
func (m *migration) linkInitialState(path string) error {
	for _, n := range m.successor.Nodes {
		if n.InitialStatePath() != path && n.Role != deployment.RoleEdge {
			if err := errors.Join(os.RemoveAll(n.InitialStatePath()), os.Link(path, n.InitialStatePath()), durable.SyncDirectory(os.Open, n.Directory)); err != nil {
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
