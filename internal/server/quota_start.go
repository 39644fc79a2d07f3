package server

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/tallyrod/tallyrod/internal/platform/durable"
	"github.com/tallyrod/tallyrod/internal/server/sequencing"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// The first release ignored directory.QuotaKey, and a batch that it left in the Raft log must still give the same entries.
const (
	quotaStartFileName = "quota-start.bin"
	// quotaStartNever exempts every batch that an earlier release has proposed.
	quotaStartNever = wire.MaxUint
)

// quotaStart is the Raft index from which the quota applies to the batches of earlier releases.
type quotaStart struct{ index uint64 }

// Code implements wire.Message.
func (s *quotaStart) Code(c *wire.Codec) {
	c.Version(protocol.FormatVersion)
	c.Uint(&s.index)
}

func (r *replica) loadQuotaStart() error {
	content, err := os.ReadFile(r.getPath(quotaStartFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if err := wire.Decode(content, &r.quotaStart); err != nil {
		return fmt.Errorf("%s: %w", r.getPath(quotaStartFileName), err)
	}
	return nil
}

// exemptStoredBatches runs before a store of the first release is converted.
func (r *replica) exemptStoredBatches() error {
	return durable.ReplaceFile(r.getPath(quotaStartFileName), wire.Encode(&quotaStart{quotaStartNever}), 0o600)
}

// exemptsBatch reports whether the first release may have applied batch, which has raftIndex.
func (s *quotaStart) exemptsBatch(raftIndex uint64, batch *sequencing.Batch) bool {
	return batch.FormatVersion == 1 && raftIndex < s.index
}
