package client

import (
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/formattest"
)

func TestFormatsMatchTheirFixture(t *testing.T) {
	write := formattest.NewSample[outboxWrite]()
	write.State = WriteReceipted
	formattest.CompareWithFixture(t, map[string]any{
		"identity": formattest.NewSample[identity](), "session": formattest.NewSample[session](), "configurations": formattest.NewSample[configurationList](), "attestation": formattest.NewSample[sealedAttestation](),
		"write": write, "write states": storedWriteStates, "write key": write.getStoreKey(), "attestation key": formattest.NewSample[sealedAttestation]().getStoreKey(),
		"other keys":  []string{identityKey, sessionKey, configurationPrefix, receiptPrefix, operationPrefix, attestedPrefix, valuePrefix},
		"bbolt names": []string{stateFileName, string(stateBucket), string(largeValueKey)},
	})
}
