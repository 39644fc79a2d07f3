package contract

import (
	"fmt"

	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// LabelRecord implements api.Application. A verdict is epoch-N and a conviction
// is conviction-N. For a successor log, "-" and the first 8 digits of the log ID follow.
func (c *Contract) LabelRecord(encoded []byte) (label string) {
	var record protocol.Record
	switch err := wire.Decode(encoded, &record); {
	case err == nil && record.Verdict != nil:
		label = fmt.Sprintf("epoch-%d", record.Verdict.Epoch)
	case err == nil && record.Conviction != nil:
		label = fmt.Sprintf("conviction-%d", record.Conviction.Number)
	default:
		return ""
	}
	if record.Log != c.genesis.Log.Descriptor.ComputeID() {
		label += fmt.Sprintf("-%.8s", record.Log)
	}
	return label
}
