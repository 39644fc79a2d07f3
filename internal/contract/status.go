package contract

import (
	"fmt"

	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// GetLogStatus implements api.Application.
func (c *Contract) GetLogStatus(final api.State, findRecord func(label string) ([]byte, error)) (*protocol.LogStatus, error) {
	log := final.(*State).LatestLog() //nolint:forcetypeassert // the ledger passes back only this contract's states
	status := &protocol.LogStatus{
		Configurations: log.Configurations, DecidedEpochs: log.NextEpoch,
		Retired: log.Retired, Convicted: log.ConvictionCount > 0, ConvictionIndex: log.FirstConvictionIndex,
	}
	if log.NextEpoch == 0 {
		return status, nil
	}
	label := FormatVerdictLabel(log.NextEpoch-1) + GetLabelSuffix(c.genesis, log.ID)
	encoded, err := findRecord(label)
	if err != nil || encoded == nil { // a successor has no verdict before its first epoch
		return status, err
	}
	var record protocol.Record
	if err := wire.Decode(encoded, &record); err != nil {
		return nil, fmt.Errorf("record %s: %w", label, err)
	}
	status.Unverified = record.Verdict.Outcome == protocol.Unverified
	return status, nil
}
