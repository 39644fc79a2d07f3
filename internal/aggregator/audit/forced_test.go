package audit_test

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/internal/client/outbox"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

// newFormat2Cluster has the publishers p0 to p3, each with the key NAME/key.
func newFormat2Cluster(t *testing.T) *cluster {
	c := newCluster(t, 0)
	activation := c.server.NewActivation(c.genesis.ID())
	c.server.SignBoundWrite(activation, protocoltest.NewKey("owner"))
	c.server.AppendWrite(activation)
	c.server.Log = c.server.Activate(activation)
	for index := range 4 {
		name := fmt.Sprint("p", index)
		c.server.Register(name)
		c.server.AppendWrite(c.server.NewWrite(name, name+"/key", []byte("value")))
	}
	c.runCosignedBlocks(2, true)
	return c
}

// runCosignedBlocks is runBlocks with cosigning, and with a tick in each block if isLogGrowing is set.
func (c *cluster) runCosignedBlocks(count uint64, isLogGrowing bool) {
	for range count {
		if isLogGrowing {
			c.server.AppendTick(protocol.Hash{})
		}
		c.runBlocks(1)
		for _, m := range c.listRunning() {
			m.core.Cosign()
		}
	}
}

func (c *cluster) signForcedDeletion(signer, key string, skip uint64) *protocol.Write {
	deletion := c.server.NewWrite(signer, key, nil)
	deletion.Version, deletion.IsForced = deletion.Version+skip, true
	c.server.SignWrite(deletion, protocoltest.NewKey(signer))
	return deletion
}

func (c *cluster) forceDeletion(m *member, deletion *protocol.Write) (isAcknowledged bool) {
	request := &protocol.ForceRequest{Log: c.identity.ID, Key: deletion.Key, Deletion: deletion}
	if audit.CheckForceRequest(c.identity, request) != nil {
		return false
	}
	response, err := m.core.Force(request, nil)
	c.applyEffects(m)
	return err == nil && response.IsAcknowledged
}

func (c *cluster) applyForcedDeletion(deletion protocol.Write) {
	deletion.SetReplacedVersion(c.server.Records[deletion.Key].Version)
	c.server.AppendWrite(&deletion)
}

func TestWithheldDeletionSuspendsEveryMemberUntilItApplies(t *testing.T) {
	c := newFormat2Cluster(t)
	deletion := c.signForcedDeletion("p0", "p0/key", 1000)
	if !c.forceDeletion(c.members[0], deletion) {
		t.Fatal("a valid deletion is not acknowledged")
	}
	c.server.AppendWrite(c.server.NewWrite("p0", "p0/key", []byte("a put that the provider has kept")))
	c.runCosignedBlocks(9, true)
	c.requireCosignature(c.members[0], 0)
	c.runCosignedBlocks(2, true)
	c.startMember(c.members[1])
	c.members[2].disk, c.members[2].log = map[string][]byte{}, new(memoryLog)
	c.startMember(c.members[2])
	c.runCosignedBlocks(2, true)
	for _, m := range c.members {
		if c.requireSuspension(m, audit.SuspensionWriteWithheld); m.core.GetStatus().WithheldKey != deletion.Key {
			t.Fatalf("status %+v does not name key %q", m.core.GetStatus(), deletion.Key)
		}
	}
	c.runCosignedBlocks(2*c.genesis.Ledger.EpochBlocks-c.getHeight()-1, true)
	if verdicts, _ := c.listFinalRecords(); len(verdicts) != 1 || verdicts[0].Reason != protocol.ReasonWriteWithheld {
		t.Fatalf("verdicts are %+v; expected one with write_withheld", verdicts)
	}
	c.applyForcedDeletion(*deletion)
	c.runCosignedBlocks(3, true)
	for _, m := range c.members {
		c.requireCosignature(m, 0)
		if stored, _ := m.scanStored("d", "", 1); len(stored) > 0 {
			t.Fatal("a deletion stays on disk after its confirmation")
		}
	}
	c.finishEpoch(1)
	c.requireOutcomes("unverified:write_withheld", "consistent")
}

func TestDeletionAccusesNoServerThatIsDownOrAheadOfTheReplay(t *testing.T) {
	for _, hasBacklog := range []bool{false, true} {
		t.Run(fmt.Sprint("backlog ", hasBacklog), func(t *testing.T) {
			c := newFormat2Cluster(t)
			for _, m := range c.members {
				m.log.status.HasBacklog = hasBacklog
				c.forceDeletion(m, c.signForcedDeletion("p0", "p0/key", 1000))
			}
			c.runCosignedBlocks(2*c.genesis.Ledger.EpochBlocks-c.getHeight()-1, hasBacklog)
			c.requireOutcomes("consistent")
			if c.requireSuspension(c.members[0], audit.SuspensionWriteWithheld); len(c.members[0].effects.Probes) == 0 {
				t.Fatal("no probe makes an idle server ask for the deletion")
			}
		})
	}
}

func TestMemberAcknowledgesOnlyADeletionThatTheServerCanApply(t *testing.T) {
	c := newFormat2Cluster(t)
	m, revoked, forged := c.members[0], c.signForcedDeletion("p1", "p1/key", 5), c.signForcedDeletion("p0", "p0/key", 5)
	forged.Version++
	c.server.AppendWrite(c.server.NewWrite("owner", protocol.RegistrationPrefix+"p1", nil))
	c.runCosignedBlocks(1, true)
	for name, deletion := range map[string]*protocol.Write{
		"ordinary": c.server.NewWrite("p0", "p0/key", nil), "forged": forged, "revoked": revoked, "absent key": c.signForcedDeletion("p0", "p0/absent", 5),
		"another publisher's key": c.signForcedDeletion("p2", "p0/key", 5), "too far": c.signForcedDeletion("p0", "p0/key", protocol.MaxForcedSkip),
	} {
		m.core.ReceiveSummary(c.members[1].key.Public(), &audit.Summary{Deletions: []protocol.Write{*deletion}})
		if c.forceDeletion(m, deletion) || len(m.core.ListForcedDeletions()) > 0 {
			t.Errorf("the member holds the deletion %q", name)
		}
	}
	if m.log.status.IsDiskFull = true; c.forceDeletion(m, c.signForcedDeletion("p0", "p0/key", 5)) {
		t.Error("a member that cannot replay acknowledges a deletion")
	}
}

// signBothForms returns the forced and the ordinary form of one deletion of p0/key. The client's core signs the former.
func (c *cluster) signBothForms() (forced, ordinary *protocol.Write) {
	config := outbox.Config{Limits: outbox.DefaultLimits(), Log: outbox.NewLog(c.identity), ForcesDeletions: true}
	config.SetSigningKey(c.identity, protocoltest.NewKey("p0"))
	core := outbox.New(config)
	core.Handle(0, outbox.Submit{Call: 1, Mutations: []outbox.Mutation{{OperationID: protocol.OperationID{1}, Key: "p0/key"}}})
	read := outbox.ReadFinished{Call: 1}
	for _, key := range core.Handle(0, outbox.Poll{Call: 1}).Request.Keys {
		read.Holders = append(read.Holders, outbox.Holder{Write: *c.server.Records[key]})
	}
	core.Handle(0, read)
	ordinary = &core.Handle(0, outbox.Poll{Call: 1}).Request.Writes[0].Write
	round := core.Handle(config.ForceDelay, outbox.PollForcing{}).Rounds[0]
	answer := outbox.ForceAnswered{Deletion: round.Deletion, Quorum: 3, VersionSkip: protocol.SelectForcedVersion(0, rand.New(rand.NewPCG(1, 2)))}
	for _, m := range c.members {
		response, err := m.core.Force(round.NewRequest(c.identity.ID, protocol.Hash{}), nil)
		c.requireNoError(err)
		answer.Responses = append(answer.Responses, *response)
	}
	core.Handle(config.ForceDelay, answer)
	return core.Handle(config.ForceDelay, outbox.PollForcing{}).Rounds[0].Copy, ordinary
}

func TestOnlyASignedEntryShowsThatAnotherWriteHoldsAVersion(t *testing.T) {
	c := newFormat2Cluster(t)
	m, record := c.members[0], c.server.Records["p0/key"]
	size := c.server.Size()
	for _, test := range []struct {
		holder   protocol.IndexedEntry
		offered  *protocol.Write
		expected bool
	}{
		{protocol.IndexedEntry{Index: size - 1, Entry: protocol.Entry{Write: record}}, &protocol.Write{OperationID: protocol.OperationID{1}}, false},
		{protocol.IndexedEntry{Index: size, Entry: protocol.Entry{Write: record}}, &protocol.Write{OperationID: protocol.OperationID{1}}, true},
		// The client asks whether the record is its own earlier write.
		{protocol.IndexedEntry{Index: size, Entry: protocol.Entry{Write: record}}, nil, false},
		{protocol.IndexedEntry{Index: size, Entry: protocol.Entry{Write: record}}, &protocol.Write{OperationID: protocol.OperationID{2}}, false},
		{protocol.IndexedEntry{}, nil, false}, // The record outlives its entry.
	} {
		request := &protocol.ForceRequest{Log: c.identity.ID, Key: record.Key, Version: record.Version, OperationID: protocol.OperationID{1}, Deletion: test.offered}
		response, err := m.core.Force(request, func() protocol.IndexedEntry { return test.holder })
		if c.requireNoError(err); response.HasOperation != test.expected {
			t.Errorf("has_operation is %t for the holder at index %d of %d signed entries", response.HasOperation, test.holder.Index, size)
		}
	}
}

// appendChain appends count puts of p0/key, of which each but the first names its predecessor.
func (c *cluster) appendChain(count int) {
	for index := range count {
		put := c.server.NewWrite("p0", "p0/key", []byte("put"))
		if index > 0 {
			put.SetPredecessor(c.server.Records[put.Key])
			c.server.SignWrite(put, protocoltest.NewKey("p0"))
		}
		c.server.AppendWrite(put)
	}
	c.runCosignedBlocks(2, true)
}

func TestForcedCopyDoesNotReplaceAPutAboveItsOrdinaryDeletion(t *testing.T) {
	for _, putCount := range []int{0, 1, 5} {
		t.Run(fmt.Sprint(putCount), func(t *testing.T) {
			c := newFormat2Cluster(t)
			forced, ordinary := c.signBothForms()
			c.server.AppendWrite(ordinary)
			if c.appendChain(putCount); c.forceDeletion(c.members[0], forced) {
				t.Errorf("a member enforces a deletion whose operation has applied, over %d later puts", putCount)
			}
		})
	}
}

func TestForcedCopyReplacesTheChainThatTheProviderHasKept(t *testing.T) {
	for _, putCount := range []int{0, 1, 5} {
		t.Run(fmt.Sprint(putCount), func(t *testing.T) {
			c := newFormat2Cluster(t)
			forced, _ := c.signBothForms()
			if c.appendChain(putCount); !c.forceDeletion(c.members[0], forced) {
				t.Errorf("%d kept puts make the deletion invalid", putCount)
			}
		})
	}
}

func TestReadDuringCensorshipIsNeverConfirmed(t *testing.T) {
	c := newFormat2Cluster(t)
	deletion := c.signForcedDeletion("p0", "p0/key", 1000)
	for _, m := range c.members {
		c.forceDeletion(m, deletion)
	}
	c.runCosignedBlocks(30, true)
	c.requireSuspension(c.members[0], audit.SuspensionWriteWithheld)
	read := c.server.AppendTick(protocol.Hash{1})
	c.applyForcedDeletion(*deletion)
	c.runCosignedBlocks(4, true)
	c.startMember(c.members[1])
	c.runCosignedBlocks(2, true)
	for index, m := range c.members {
		if cosignature, suspension := m.core.Cosign(); cosignature == nil || cosignature.MinReadSize <= read.Size || cosignature.MinReadSize > cosignature.Head.Size {
			t.Errorf("member %d has cosignature %+v and suspension %q; expected one that excludes the read of size %d", index, cosignature, suspension, read.Size)
		}
	}
}

func TestPromptDeletionExcludesNoRead(t *testing.T) {
	c := newFormat2Cluster(t)
	deletion := c.signForcedDeletion("p0", "p0/key", 1000)
	c.forceDeletion(c.members[0], deletion)
	c.applyForcedDeletion(*deletion)
	c.runCosignedBlocks(20, true)
	if cosignature, _ := c.members[0].core.Cosign(); cosignature == nil || cosignature.MinReadSize != 0 {
		t.Errorf("cosignature is %+v; expected one without a minimum read size", cosignature)
	}
}

func TestMemberStatesTheSizeFromWhichADeletionWasWithheld(t *testing.T) {
	c := newFormat2Cluster(t)
	m := c.members[0]
	c.forceDeletion(m, c.signForcedDeletion("owner", protocol.RegistrationPrefix+"p0", 1000))
	c.runCosignedBlocks(12, true)
	c.requireSuspension(m, audit.SuspensionWriteWithheld)
	cosignedSize, laterSize := m.core.GetLastCosignature().Head.Size, c.server.AppendTick(protocol.Hash{}).Size
	c.runCosignedBlocks(2, true)
	c.startMember(m)
	c.runCosignedBlocks(2, true)
	if held := m.core.ListUnconfirmedDeletions(); len(held) != 1 || held[0].WithheldSize < cosignedSize || held[0].WithheldSize >= laterSize {
		t.Errorf("deletions are %+v; expected one with a size from %d to below %d", held, cosignedSize, laterSize)
	}
}

func TestMemberWithAnEmptyDiskRecoversTheMinReadSize(t *testing.T) {
	c := newFormat2Cluster(t)
	deletion := c.signForcedDeletion("p0", "p0/key", 1000)
	for _, m := range c.members {
		c.forceDeletion(m, deletion)
	}
	c.runCosignedBlocks(30, true)
	read := c.server.AppendTick(protocol.Hash{1})
	c.applyForcedDeletion(*deletion)
	c.runCosignedBlocks(4, true)
	for index, m := range c.members {
		m.disk, m.log = map[string][]byte{}, new(memoryLog)
		for range 2 { // The second start has the disk of the first.
			c.startMember(m)
			c.runCosignedBlocks(4, true)
			if cosignature, suspension := m.core.Cosign(); cosignature == nil || cosignature.MinReadSize <= read.Size {
				t.Fatalf("member %d has cosignature %+v and suspension %q; expected one that excludes the read of size %d", index, cosignature, suspension, read.Size)
			}
		}
	}
}

// claimMinReadSize restarts member 0 while a peer claims the largest size. It returns the first and the last cosignature of that member.
func (c *cluster) claimMinReadSize() (first, last *protocol.Cosignature) {
	m := c.members[0]
	c.runCosignedBlocks(2, true)
	c.startMember(m)
	for range 10 {
		m.core.ReceiveSummary(c.members[1].key.Public(), &audit.Summary{MinReadSize: protocol.MaxTreeSize})
		c.runCosignedBlocks(1, true)
		last, _ = m.core.Cosign()
		first = cmp.Or(first, last)
	}
	return first, last
}

func TestPeerCannotRaiseTheMinReadSizeBeyondTheLogAtTheStart(t *testing.T) {
	if first, last := newFormat2Cluster(t).claimMinReadSize(); last == nil || last.MinReadSize > first.Head.Size {
		t.Errorf("the cosignatures are %+v and later %+v; expected no MinReadSize above the first head", first, last)
	}
}

// A client of an earlier release cannot decode a confirmation with a MinReadSize.
func TestMemberOfEntryFormat1HoldsNoMinReadSize(t *testing.T) {
	if _, last := newCluster(t, 0).claimMinReadSize(); last == nil || last.MinReadSize != 0 {
		t.Errorf("cosignature is %+v; expected one without a MinReadSize", last)
	}
}

// The provider holds two puts that no member has seen, such as those of a client that did not wait for confirmations.
func TestForcedCopyReplacesTwoUnchainedPutsThatTheProviderHasKept(t *testing.T) {
	c := newFormat2Cluster(t)
	forced, _ := c.signBothForms()
	for _, m := range c.members {
		c.forceDeletion(m, forced)
	}
	c.appendChain(1)
	c.appendChain(1)
	var err error
	if len(c.members[0].core.ListForcedDeletions()) == 0 {
		err = errors.New("the members have dropped an acknowledged deletion that has applied in neither form")
	}
	testutil.ExpectFailure(t, err)
}

// checkPutIsNotSaved appends a put of p0 whose revocation is due, and runs two epochs. The log grows in each block if isLogGrowing is set.
func (c *cluster) checkPutIsNotSaved(isLogGrowing bool) error {
	for _, m := range c.members {
		c.forceDeletion(m, c.signForcedDeletion("owner", protocol.RegistrationPrefix+"p0", 1000))
	}
	c.runCosignedBlocks(12, isLogGrowing)
	c.requireSuspension(c.members[0], audit.SuspensionWriteWithheld)
	size := c.server.AppendTick(protocol.Hash{}).Size
	c.server.AppendWrite(c.server.NewWrite("p0", "p0/key", []byte("stolen")))
	c.runCosignedBlocks(2*c.genesis.Ledger.EpochBlocks, isLogGrowing)
	if saved := c.getState(c.getHeight()).Progress.Saved; saved.Size > size {
		return fmt.Errorf("the saved size is %d; expected at most %d, before the put", saved.Size, size)
	}
	return nil
}

func TestPutDuringAWithheldRevocationIsNotSaved(t *testing.T) {
	c := newFormat2Cluster(t)
	c.requireNoError(c.checkPutIsNotSaved(true))
}

func TestPutOfAnIdleLogDuringAWithheldRevocationIsNotSaved(t *testing.T) {
	c := newFormat2Cluster(t)
	c.requireNoError(c.checkPutIsNotSaved(false))
	if verdicts, _ := c.listFinalRecords(); !slices.ContainsFunc(verdicts, func(verdict *protocol.Verdict) bool { return verdict.Reason == protocol.ReasonWriteWithheld }) {
		t.Errorf("verdicts are %+v; expected one with write_withheld", verdicts)
	}
}

func TestPutBehindABacklogDuringAWithheldRevocationIsNotSaved(t *testing.T) {
	c := newFormat2Cluster(t)
	for _, m := range c.members {
		m.log.status.HasBacklog = true
	}
	c.requireNoError(c.checkPutIsNotSaved(true))
}

// The members get the retirement before the ledger does, which still raises the saved head.
func TestPutDuringAWithheldRevocationIsNotSavedByARetirement(t *testing.T) {
	c := newFormat2Cluster(t)
	c.requireNoError(c.checkPutIsNotSaved(true))
	saved := c.getState(c.getHeight()).Progress.Saved
	for _, m := range c.members {
		_, err := m.core.Retire(c.sealRetirement("owner"))
		c.requireNoError(err)
		c.applyEffects(m)
	}
	c.runCosignedBlocks(c.genesis.Ledger.EpochBlocks, false)
	if current := c.getState(c.getHeight()).Progress.Saved; current != saved {
		t.Fatalf("the saved size is %d; expected %d, as before the retirement", current.Size, saved.Size)
	}
}
