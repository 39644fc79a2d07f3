package migration

import (
	"errors"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
)

// applyUpgrade returns log after its activation on the ledger of genesis.
func applyUpgrade(log *protocol.Log, genesis *protocol.Genesis) *protocol.Log {
	return log.Activate(log.NewActivation(genesis.ID()))
}

// checkNamesakes returns an error if generation of a cluster accepts a write of another cluster with its name and owner.
// An earlier release created both, and generation 0 of the second is upgraded.
func checkNamesakes(generation uint64, isFirstUpgraded bool) error {
	var logs []*protocol.Log
	for index := range 2 {
		genesis := protocoltest.NewGenesis(1)
		genesis.StartTime = genesis.StartTime.AddDate(0, 0, index)
		descriptor := genesis.Log.Descriptor
		if descriptor.Generation = generation; generation > 0 {
			descriptor.WriteNonce = (&protocol.LogDescriptor{Generation: generation - 1}).DeriveWriteNonce(genesis.ID(), true, false)
		}
		if logs = append(logs, protocol.NewLog(descriptor, nil)); generation == 0 && (index == 1 || isFirstUpgraded) {
			logs[index] = applyUpgrade(logs[index], genesis)
		}
	}
	write := &protocol.Write{Key: "key", Version: 1, Tombstone: true}
	if logs[0].SignWrite(write, protocoltest.NewKey("owner")); errors.Join(logs[1].VerifyWriteSignature(write), logs[1].CheckWrite(write, 0, protocol.Hash{}, nil)) == nil {
		return errors.New("a write of one cluster is valid in the other")
	}
	return nil
}

func TestMigrationSeparatesClustersWithOneName(t *testing.T) {
	expectNoError(t, checkNamesakes(1, false))
}

func TestClustersWithOneNameShareNoWrites(t *testing.T) {
	expectNoError(t, errors.Join(checkNamesakes(0, false), checkNamesakes(0, true)))
}

// A successor that an earlier release prepared has no write nonce until it is upgraded.
func TestSuccessorOfAnEarlierReleaseRefusesLostWrites(t *testing.T) {
	genesis := protocoltest.NewGenesis(1)
	descriptor, lost := genesis.Log.Descriptor, &protocol.Write{Key: "key", Version: 3, ValueHash: protocol.HashBytes([]byte("revoked"))}
	protocol.NewLog(descriptor, nil).SignWrite(lost, protocoltest.NewKey("owner"))
	descriptor.Generation++
	if successor := applyUpgrade(protocol.NewLog(descriptor, nil), genesis); errors.Join(successor.VerifyWriteSignature(lost), successor.CheckWrite(lost, 2, protocol.Hash{}, nil)) == nil {
		t.Error("a write of the previous log is valid in the successor")
	}
}

func TestSuccessorInheritsTheEntryFormat(t *testing.T) {
	var descriptor protocol.LogDescriptor
	for generation, expected := range []bool{false, true, true} {
		descriptor = protocol.LogDescriptor{Generation: descriptor.Generation + 1, WriteNonce: descriptor.DeriveWriteNonce(protocol.Hash{1}, true, generation == 1)}
		if descriptor.StartsWithFormat2() != expected || !descriptor.KeepsConfirmedWrites(0) {
			t.Errorf("generation %d has write nonce %#x; expected format 2 to be %t, and all confirmed writes", descriptor.Generation, descriptor.WriteNonce, expected)
		}
	}
}

func TestWriteNonceNamesTheLogsWhoseConfirmedWritesAreKept(t *testing.T) {
	var descriptor protocol.LogDescriptor
	for _, keepsConfirmedWrites := range []bool{true, false, true, true} {
		descriptor = protocol.LogDescriptor{Generation: descriptor.Generation + 1, WriteNonce: descriptor.DeriveWriteNonce(protocol.Hash{1}, keepsConfirmedWrites, false)}
	}
	for generation, expected := range []bool{false, false, true, true, false} {
		if descriptor.KeepsConfirmedWrites(uint64(generation)) != expected {
			t.Errorf("KeepsConfirmedWrites(%d) is %t; expected %t", generation, !expected, expected)
		}
	}
}
