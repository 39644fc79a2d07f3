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
		return FormatVerdictLabel(record.Verdict.Epoch) + GetLabelSuffix(c.genesis, record.Log)
	case err == nil && record.Conviction != nil:
		return fmt.Sprintf("conviction-%d", record.Conviction.Number) + GetLabelSuffix(c.genesis, record.Log)
	}
	return ""
}

// FormatVerdictLabel returns the label of a verdict, without the suffix of its log.
func FormatVerdictLabel(epoch uint64) string { return fmt.Sprintf("epoch-%d", epoch) }

// GetLabelSuffix returns what ends the label of each record of a log.
func GetLabelSuffix(genesis *protocol.Genesis, logID protocol.Hash) string {
	if logID == genesis.Log.Descriptor.ComputeID() {
		return ""
	}
	return fmt.Sprintf("-%.8s", logID)
}
