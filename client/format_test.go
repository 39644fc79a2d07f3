package client

import (
	"testing"

	"github.com/tallyrod/tallyrod/internal/client/session"
	"github.com/tallyrod/tallyrod/internal/simulation/formattest"
)

func TestFormatsMatchTheirFixture(t *testing.T) {
	write := formattest.NewSample[outboxWrite]()
	write.State = WriteReceipted
	formattest.CompareWithFixture(t, map[string]any{
		"identity": formattest.NewSample[identity](), "session": formattest.NewSample[session.State](), "configurations": formattest.NewSample[configurationList](), "attestation": formattest.NewSample[session.Attestation](),
		"write": write, "write states": storedWriteStates, "write key": write.getStoreKey(), "attestation key": formattest.NewSample[session.Attestation]().GetStoreKey(),
		"other keys":  []string{identityKey, session.StateKey, configurationPrefix, session.ReceiptPrefix, session.OperationPrefix, session.AttestedPrefix, valuePrefix},
		"bbolt names": []string{stateFileName, string(stateBucket), string(largeValueKey)},
	})
}
