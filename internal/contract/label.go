package contract

import (
	"fmt"

	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// LabelRecord implements api.Application. A verdict is epoch-N and a conviction
// is conviction-N. For a successor log, "-" and the first 8 digits of the log ID follow.
func (c *Contract) LabelRecord(encoded []byte) string {
	var record protocol.Record
	switch err := wire.Decode(encoded, &record); {
	case err == nil && record.Verdict != nil:
		return c.qualifyLabel(record.Log, formatVerdictLabel(record.Verdict.Epoch))
	case err == nil && record.Conviction != nil:
		return c.qualifyLabel(record.Log, fmt.Sprintf("conviction-%d", record.Conviction.Number))
	}
	return ""
}

func formatVerdictLabel(epoch uint64) string { return fmt.Sprintf("epoch-%d", epoch) }

func (c *Contract) qualifyLabel(logID protocol.Hash, label string) string {
	if logID == c.genesis.Log.Descriptor.ComputeID() {
		return label
	}
	return fmt.Sprintf("%s-%.8s", label, logID)
}
