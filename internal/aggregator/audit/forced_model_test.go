package audit_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
)

var (
	firstModelSeed = flag.Uint64("model-seed", 0, "first seed of TestDeletionModel")
	modelSeedCount = flag.Uint64("model-seeds", 8, "number of seeds of TestDeletionModel")
)

const (
	modelFaultBlocks = 70
	// modelOffersPerBlock is what the honest server takes from each member. It applies one set of offers within audit.ForcedDelayMillis, but not a flood.
	modelOffersPerBlock = 30
	modelFloodSize      = 520
	// modelDelayBlocks is audit.ForcedDelayMillis, and one block for a tick.
	modelDelayBlocks = 11
)

// deletionModel drives the members' cores with several publishers and keys, which the deterministic simulator lacks. Member 3 also sends false summaries.
type deletionModel struct {
	*cluster
	random *rand.Rand
	// isCensoring servers apply no deletion of censoredKey, and store the owner policy late or never.
	isCensoring bool
	censoredKey string
	// The server does nothing before outageEndHeight.
	outageEndHeight uint64
	// signers has the name of each publisher's current key, or "" after its revocation.
	signers map[string]string
	// acknowledged has, by key, the last deletion that 2f+1 members hold, and the record that it targets.
	acknowledged map[string]acknowledgedDeletion
	// lateDeletions were signed with a key after its replacement.
	lateDeletions []protocol.Write
	// targetedRecords has every record for which some member was given a valid deletion.
	targetedRecords map[protocol.Hash]bool
	policy          *protocol.SignedPolicy
	// lostSizes has what each member had cosigned when it last lost its disk.
	cosignedSizes, lostSizes map[*member]uint64
	// offerBlockCounts counts the blocks for which each member has offered each deletion.
	offerBlockCounts map[*member]map[protocol.Write]int
	hasPostedPolicy  bool
}

type acknowledgedDeletion struct {
	protocol.Write
	target protocol.Hash
}

func TestDeletionModel(t *testing.T) {
	for seed := *firstModelSeed; seed < *firstModelSeed+*modelSeedCount; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			d := &deletionModel{
				cluster: newFormat2Cluster(t), random: rand.New(rand.NewPCG(seed, 0)), isCensoring: seed%2 == 1, censoredKey: "p1/key",
				signers: map[string]string{"p0": "p0", "p1": "p1", "p2": "p2", "p3": "p3"}, acknowledged: map[string]acknowledgedDeletion{},
				targetedRecords: map[protocol.Hash]bool{}, cosignedSizes: map[*member]uint64{}, lostSizes: map[*member]uint64{}, offerBlockCounts: map[*member]map[protocol.Write]int{},
			}
			for block := range modelFaultBlocks {
				if seed%8 == 6 && block == 5 {
					d.floodDuringOutage()
				}
				d.drawAction()
				d.runBlock()
			}
			if d.isCensoring {
				d.checkLastHeads()
			} else {
				d.checkRecovery()
			}
		})
	}
}

func (d *deletionModel) failf(format string, arguments ...any) {
	d.Helper()
	d.Fatalf("violation in %s at height %d: %s", d.Name(), d.getHeight(), fmt.Sprintf(format, arguments...))
}

func (d *deletionModel) isServerUp() bool { return d.getHeight() >= d.outageEndHeight }

func (d *deletionModel) drawAction() {
	name := fmt.Sprint("p", d.random.IntN(4))
	key, registrationKey, signer := name+"/key", protocol.RegistrationPrefix+name, d.signers[name]
	switch action := d.random.IntN(20); {
	case action < 5 && signer != "":
		d.forceAtQuorum(d.signForcedDeletion(signer, key, 1000+d.random.Uint64N(1000)))
	case action == 5 && d.policy == nil:
		d.forceAtQuorum(d.signForcedDeletion("owner", []string{key, registrationKey}[d.random.IntN(2)], 1000))
	case action < 9 && signer != "" && d.isServerUp() && !d.hasValidDeletion(key):
		d.server.AppendWrite(d.server.NewWrite(signer, key, []byte("put")))
	case action < 12 && d.isServerUp() && !d.hasValidDeletion(registrationKey):
		d.replaceSigner(name)
	case action < 14:
		d.restartMember(d.members[d.random.IntN(4)])
	case action == 14 && d.getHeight() < modelFaultBlocks:
		for _, index := range d.random.Perm(4)[d.random.IntN(4):] {
			m := d.members[index]
			m.disk, m.log, d.lostSizes[m] = map[string][]byte{}, new(memoryLog), d.cosignedSizes[m]
			d.restartMember(m)
			for range 3 {
				d.runBlock()
			}
		}
	case action == 15 && d.isServerUp():
		d.outageEndHeight = d.getHeight() + d.random.Uint64N(16)
	case action == 16 && !d.hasPostedPolicy && d.getHeight() > modelFaultBlocks/2:
		d.hasPostedPolicy = true
		d.submitTransaction("owner", protocol.Transaction{Policy: protocoltest.NewPolicy(d.genesis.ID(), d.identity, 1)})
	}
}

func (d *deletionModel) hasValidDeletion(key string) bool {
	return slices.ContainsFunc(d.members, func(m *member) bool {
		return slices.ContainsFunc(m.core.ListUnconfirmedDeletions(), func(held protocol.PendingDeletion) bool { return held.Key == key && d.isValid(&held.Write) })
	})
}

// wasWithheld reports whether a member has cosigned nothing since a deletion of key was due, so that a later record of it is unconfirmed.
func (d *deletionModel) wasWithheld(key string) bool {
	return slices.ContainsFunc(d.members, func(m *member) bool {
		return slices.ContainsFunc(m.core.ListUnconfirmedDeletions(), func(held protocol.PendingDeletion) bool { return held.Key == key && held.WithheldSize > 0 })
	})
}

func (d *deletionModel) isValid(deletion *protocol.Write) bool {
	registrationKey, _ := protocol.GetRegistrationKey(deletion.Key)
	return !d.policy.ExcludesSigner(deletion) && d.server.CheckForcedDeletion(*deletion, d.server.Records[deletion.Key], d.server.Records[registrationKey]) == nil
}

// replaceSigner revokes or rotates the key of a publisher, which then signs a deletion for the faulty member.
func (d *deletionModel) replaceSigner(name string) {
	if signer := d.signers[name]; signer != "" {
		d.lateDeletions = append(d.lateDeletions, *d.signForcedDeletion(signer, name+"/key", 5000))
	}
	var value []byte
	if d.signers[name] = ""; d.random.IntN(3) > 0 {
		d.signers[name] = fmt.Sprint("key", d.getHeight())
		value = new(protocoltest.NewKey(d.signers[name]).Public())[:]
	}
	registration := d.server.NewWrite("owner", protocol.RegistrationPrefix+name, value)
	if d.policy != nil {
		d.server.SignWrite(registration, protocoltest.NewKey("online1"))
	}
	d.server.AppendWrite(registration)
	d.advanceTime(1)
}

func (d *deletionModel) forceAtQuorum(deletion *protocol.Write) {
	record, acknowledgedCount := d.server.Records[deletion.Key], 0
	d.targetedRecords[record.Hash()] = true
	for _, index := range d.random.Perm(4)[:3] {
		if m := d.members[index]; d.forceDeletion(m, deletion) {
			if acknowledgedCount++; deletion.Signer != protocoltest.NewKey("p0").Public() && !slices.Contains(m.core.ListForcedDeletions(), *deletion) {
				d.failf("member %d does not offer the deletion of key %q, whose signer has no backlog", index, deletion.Key)
			}
		}
	}
	if acknowledgedCount == 3 && !record.Tombstone {
		d.acknowledged[deletion.Key] = acknowledgedDeletion{*deletion, record.Hash()}
	}
}

// floodDuringOutage makes a thief queue deletions that stay valid in their order, and then an honest publisher force one.
func (d *deletionModel) floodDuringOutage() {
	thief := d.signers["p0"]
	if thief != "p0" {
		return
	}
	d.server.AppendWrite(d.server.NewWrite(thief, "p0/flood", []byte("value")))
	d.runBlock()
	d.runBlock()
	d.outageEndHeight = d.getHeight() + 14
	for skip := range uint64(modelFloodSize) {
		deletion := d.signForcedDeletion(thief, "p0/flood", skip)
		for index, m := range d.members {
			if !d.forceDeletion(m, deletion) {
				d.failf("member %d refuses deletion %d of an outage", index, skip)
			}
		}
	}
	if d.signers["p2"] != "" {
		d.forceAtQuorum(d.signForcedDeletion(d.signers["p2"], "p2/key", 3000))
	}
	for !d.isServerUp() {
		d.runBlock()
	}
	for block := range modelFloodSize / modelOffersPerBlock {
		d.runBlock()
		if _, suspension := d.members[0].core.Cosign(); block > modelDelayBlocks/2+1 && suspension != "" {
			d.failf("the backlog has the suspension %q, %d blocks after the outage", suspension, block)
		}
	}
}

// restartMember gives m the faulty member's claims before any other summary.
func (d *deletionModel) restartMember(m *member) {
	d.startMember(m)
	m.core.UpdateLedger(audit.LedgerUpdate{TipHeight: d.getHeight(), FinalHeight: d.finalHeight, Tip: d.getState(d.getHeight()), Final: d.getState(d.finalHeight)})
	if m != d.members[3] && m.log.status.Size == d.server.Size() {
		d.sendFalseSummary(m)
	}
	d.applyEffects(m)
}

func (d *deletionModel) sendFalseSummary(m *member) {
	forged := d.signForcedDeletion("owner", protocol.RegistrationPrefix+"p2", 1000)
	d.server.SignWrite(forged, d.members[3].key)
	summary := &audit.Summary{LastHead: protocol.TreeHead{Size: []uint64{1, 1 << 47}[d.random.IntN(2)]}, Deletions: append(slices.Clone(d.lateDeletions), *forged)}
	if d.cosignedSizes[m] == d.lostSizes[m] { // A lost disk and a peer that understates its head are two faults.
		summary.LastHead.Size = 1 << 47
	}
	for _, deletion := range summary.Deletions {
		summary.Backlog = append(summary.Backlog, audit.HeldDeletion{Write: deletion, RecordVersion: d.server.Records[deletion.Key].Version})
	}
	m.core.ReceiveSummary(d.members[3].key.Public(), summary)
}

func (d *deletionModel) runServer() {
	if d.policy != nil && d.server.Records[protocol.FormatPolicyKey(1)] == nil && !d.isCensoring {
		d.appendPolicy(d.policy)
	}
	for _, m := range d.members {
		offers := m.core.ListForcedDeletions()
		for _, deletion := range offers[:min(len(offers), modelOffersPerBlock)] {
			if d.isValid(&deletion) && (!d.isCensoring || deletion.Key != d.censoredKey) {
				d.applyForcedDeletion(deletion)
				if name, isRevocation := strings.CutPrefix(deletion.Key, protocol.RegistrationPrefix); isRevocation {
					d.signers[name] = ""
				}
			}
		}
	}
	d.server.AppendTick(protocol.Hash{})
}

func (d *deletionModel) runBlock() {
	if d.isServerUp() {
		d.runServer()
	}
	d.runBlocks(1)
	if signed := d.getState(d.finalHeight).GetSignedPolicy(); signed != nil && d.policy == nil {
		d.policy = signed
		for _, key := range []string{"p0/key", "p2/key", protocol.RegistrationPrefix + "p3"} {
			d.lateDeletions = append(d.lateDeletions, *d.signForcedDeletion("owner", key, 5000))
		}
	}
	for index, m := range d.members {
		if index < 3 && m.core.GetStatus().IsRecovered {
			d.sendFalseSummary(m)
		}
		d.checkCosignature(index, m)
		d.applyEffects(m)
	}
	d.checkReads()
}

func (d *deletionModel) checkCosignature(index int, m *member) {
	cosignature, _ := m.core.Cosign()
	blockCounts, maxBlockCount := map[protocol.Write]int{}, 0
	for _, deletion := range m.core.ListForcedDeletions() {
		blockCounts[deletion] = d.offerBlockCounts[m][deletion] + 1
		maxBlockCount = max(maxBlockCount, blockCounts[deletion])
	}
	d.offerBlockCounts[m] = blockCounts
	if cosignature == nil {
		return
	}
	d.cosignedSizes[m] = cosignature.Head.Size
	if maxBlockCount > modelDelayBlocks {
		d.failf("member %d cosigns although it has offered a deletion for %d blocks", index, maxBlockCount)
	} else if d.policy != nil && d.server.Records[protocol.FormatPolicyKey(1)] == nil {
		d.failf("member %d cosigns a log that lacks the final owner policy", index)
	}
}

// countClaims counts the members that make a claim of kind about key.
func (d *deletionModel) countClaims(key string, kind protocol.ClaimKind) (count int) {
	for _, m := range d.members {
		if _, claims, err := m.core.ClaimRecords([]string{key}); err == nil && claims[0].Kind == kind {
			count++
		}
	}
	return count
}

// checkReads requires that no quorum serves a record whose deletion was acknowledged, and that no member refuses one for which it got none.
func (d *deletionModel) checkReads() {
	for key, deletion := range d.acknowledged {
		if d.server.Records[key].Hash() == deletion.target && d.countClaims(key, protocol.ClaimCurrent) >= 3 {
			d.failf("a quorum serves version %d of key %q, whose deletion it has acknowledged", d.server.Records[key].Version, key)
		}
	}
	for name := range d.signers {
		key, registrationKey := name+"/key", protocol.RegistrationPrefix+name
		isTargeted := func(key string) bool {
			return d.targetedRecords[d.server.Records[key].Hash()] || d.hasValidDeletion(key) || d.wasWithheld(key)
		}
		if !isTargeted(key) && !isTargeted(registrationKey) && d.countClaims(key, protocol.ClaimDeletionPending) > 1 {
			d.failf("members refuse key %q, although nobody has deleted its record with a valid key", key)
		}
	}
}

// checkRecovery requires that the honest server is neither stopped nor accused.
func (d *deletionModel) checkRecovery() {
	for endHeight := max(d.getHeight(), d.outageEndHeight) + d.genesis.Ledger.EpochBlocks; d.getHeight() < endHeight; {
		d.runBlock()
	}
	for index, m := range d.members {
		if _, suspension := m.core.Cosign(); suspension != "" {
			d.failf("member %d has the suspension %q", index, suspension)
		}
	}
	if verdicts, _ := d.listFinalRecords(); slices.ContainsFunc(verdicts, func(verdict *protocol.Verdict) bool { return verdict.Reason == protocol.ReasonWriteWithheld }) {
		d.failf("a verdict accuses the honest server")
	}
}

// checkLastHeads requires that a member which states a size for a withheld deletion or policy has cosigned no larger head,
// except one that it cosigned with a lost disk and that was never confirmed.
func (d *deletionModel) checkLastHeads() {
	for range 3 {
		d.runBlock()
	}
	confirmedSize := slices.Sorted(maps.Values(d.cosignedSizes))[len(d.cosignedSizes)-3]
	for index, m := range d.members {
		if d.cosignedSizes[m] == d.lostSizes[m] {
			d.cosignedSizes[m] = min(d.cosignedSizes[m], confirmedSize)
		}
		for _, held := range m.core.ListUnconfirmedDeletions() {
			if held.WithheldSize > 0 && held.WithheldSize < d.cosignedSizes[m] {
				d.failf("member %d states size %d for the deletion of key %q, but has cosigned size %d", index, held.WithheldSize, held.Key, d.cosignedSizes[m])
			}
		}
		if d.policy != nil {
			if size := d.retireUnderPolicy(m).PolicyWithheldSize; size < d.cosignedSizes[m] {
				d.failf("member %d states size %d for the withheld policy, but has cosigned size %d", index, size, d.cosignedSizes[m])
			}
		}
	}
}
