package directory

import (
	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/internal/store/valueref"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// RestoreEntries appends entries that the server has sequenced before, if start is the head of the log. values has the value or
// the availability certificate of each, or nothing for a write that a later entry replaces. It stops before the first that Sequence would refuse, but ignores signatures and the quota.
// The result depends only on the log and on the arguments. An error is a local fault.
func (s *Store) RestoreEntries(start protocol.TreeHead, encoded, values []protocol.Bytes, commit Commit) error {
	if head := s.GetStatus().Head; head.Size != start.Size || (head.Size > 0 && head != start) {
		return s.SaveMetadata(commit)
	}
	entries := make([]protocol.Entry, len(encoded))
	for offset := range entries {
		if wire.Decode(encoded[offset], &entries[offset]) != nil {
			entries = entries[:offset]
			break
		}
	}
	return s.runWriter(func(current *dataset) error {
		appender, err := s.newAppender(current, len(entries), commit)
		if err != nil {
			return err
		}
		if err := appender.stageRestoredEntries(entries, values); err != nil {
			return err
		}
		s.stateMutex.Lock()
		defer s.stateMutex.Unlock()
		return appender.commit(func() []protocol.Hash { return appender.encodeEntries(appender.updateTrie()) }, commit.Sync)
	})
}

func (a *appender) stageRestoredEntries(entries []protocol.Entry, values []protocol.Bytes) error {
	prepared := a.prepareWrites(len(entries), true, func(offset int) (*protocol.Write, []byte) { return entries[offset].Write, values[offset] })
	for offset := range entries {
		entry, write, value := &entries[offset], &prepared[offset], values[offset]
		if entry.Write == nil {
			a.stageTick(entry, nil)
			continue
		}
		if write.valueErr != nil && len(value) == 0 {
			// It is stored as a missing blob. The size is unknown, and leaves Usage with the write's replacement.
			write.reference, write.valueErr = &valueref.Reference{ValueBytes: MaxInlineValueBytes + 1}, nil
		} else if write.valueErr != nil {
			certificate, err := api.DecodeCertificate(value)
			write.reference, write.valueErr, value = new(valueref.MakeReference(offset, certificate)), err, nil
		}
		if refusal, err := a.checkWrite(entry.Write, write); write.valueErr != nil || refusal != nil || err != nil {
			return err
		}
		if err := a.stageWrite(entry, nil, write, value); err != nil {
			return err
		}
	}
	return nil
}
