package migration

import (
	"errors"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

// checkNamesakes returns an error if generation of a cluster accepts a write of another cluster with its name and owner.
func checkNamesakes(generation uint64) error {
	var logs []*protocol.Log
	for index := range 2 {
		genesis := protocoltest.NewGenesis(1)
		genesis.StartTime = genesis.StartTime.AddDate(0, 0, index)
		descriptor := genesis.Log.Descriptor
		if descriptor.Generation = generation; generation > 0 {
			descriptor.WriteNonce = (&protocol.LogDescriptor{Generation: generation - 1}).DeriveWriteNonce(genesis.ID(), true)
		}
		logs = append(logs, protocol.NewLog(descriptor, nil))
	}
	write := &protocol.Write{Key: "key", Version: 1, Tombstone: true}
	if logs[0].SignWrite(write, protocoltest.NewKey("owner")); errors.Join(logs[1].VerifyWriteSignature(write), logs[1].CheckWrite(write, 0, protocol.Hash{}, nil)) == nil {
		return errors.New("a write of one cluster is valid in the other")
	}
	return nil
}

func TestMigrationSeparatesClustersWithOneName(t *testing.T) { expectNoError(t, checkNamesakes(1)) }

func TestClustersWithOneNameShareNoWrites(t *testing.T) { testutil.ExpectFailure(t, checkNamesakes(0)) }

// A successor that an earlier release prepared has no write nonce.
func TestSuccessorOfAnEarlierReleaseRefusesLostWrites(t *testing.T) {
	descriptor, lost := protocoltest.NewGenesis(1).Log.Descriptor, &protocol.Write{Key: "key", Version: 3, ValueHash: protocol.HashBytes([]byte("revoked"))}
	protocol.NewLog(descriptor, nil).SignWrite(lost, protocoltest.NewKey("owner"))
	descriptor.Generation++
	var err error
	if successor := protocol.NewLog(descriptor, nil); errors.Join(successor.VerifyWriteSignature(lost), successor.CheckWrite(lost, 2, protocol.Hash{}, nil)) == nil {
		err = errors.New("a write of the previous log is valid in the successor")
	}
	testutil.ExpectFailure(t, err)
}

func TestWriteNonceNamesTheLogsWhoseConfirmedWritesAreKept(t *testing.T) {
	var descriptor protocol.LogDescriptor
	for _, keepsConfirmedWrites := range []bool{true, false, true, true} {
		descriptor = protocol.LogDescriptor{Generation: descriptor.Generation + 1, WriteNonce: descriptor.DeriveWriteNonce(protocol.Hash{1}, keepsConfirmedWrites)}
	}
	for generation, expected := range []bool{false, false, true, true, false} {
		if descriptor.KeepsConfirmedWrites(uint64(generation)) != expected {
			t.Errorf("KeepsConfirmedWrites(%d) is %t; expected %t", generation, !expected, expected)
		}
	}
}
