package deterministic

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/internal/staging"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// The greedy publisher stages values and never submits their writes. Every node takes its registration for granted.
var (
	greedyKey          = deriveKeys("greedy", 1)[0]
	greedyRegistration = &protocol.Write{Key: protocol.RegistrationPrefix + "greedy", Version: 1, ValueHash: protocol.HashBytes(wire.Encode(new(greedyKey.Public())))}
)

// stagingChecks is what the checks know about large values.
type stagingChecks struct {
	// copies has, by value hash, the nodes that have ever synced the value.
	copies map[protocol.Hash][]*process
	// certifiers are the cosigners by configuration sequence.
	certifiers map[uint64]*protocol.Cosigners
	// certifiedValues are those of the writes that a replica has applied with a complete certificate.
	certifiedValues map[protocol.Hash]bool
}

func newStagingChecks() stagingChecks {
	return stagingChecks{map[protocol.Hash][]*process{}, map[uint64]*protocol.Cosigners{}, map[protocol.Hash]bool{}}
}

func (w *world) recordCopy(node *process, holder *valueHolder, request *api.StageRequest) {
	if hash := request.Write.ValueHash; slices.Contains(holder.stored.blobs, hash) && !slices.Contains(w.copies[hash], node) {
		w.copies[hash] = append(w.copies[hash], node)
	}
}

// recordCertificate requires that a majority of the voters has synced the value, unless certificate is nil.
func (w *world) recordCertificate(origin *serverReplica, write *protocol.WriteWithValue, certificate *api.Certificate, environment *staging.Environment) {
	if certificate == nil {
		return
	}
	hash, holderCount := write.Write.ValueHash, 0
	w.values[hash], w.certifiers[environment.Cosigners.ConfigurationSequence] = write.Value, environment.Cosigners
	for _, key := range environment.Voters {
		if slices.Contains(w.copies[hash], origin.cluster.findReplica(key).process) {
			holderCount++
		}
	}
	if holderCount <= len(environment.Voters)/2 {
		w.failf(Rule, "%s submits value %.6s, which %d of %d voters have synced", origin.name, hash, holderCount, len(environment.Voters))
	}
	if err := certificate.Verify(environment.Cosigners, &write.Write, origin.Size()); err != nil && !environment.SignsUnconfirmed {
		w.failf(Rule, "%s submits value %.6s with an invalid certificate: %v", origin.name, hash, err)
	}
}

// checkCertificate takes a write that a replica has applied at entryIndex.
func (w *world) checkCertificate(write *protocol.Write, entryIndex uint64, certificate *api.Certificate) {
	if len(certificate.Signatures) < aggregatorQuorum { // recordCertificate has checked that the server signs unconfirmed heads.
		return
	}
	w.countEvent("certified write")
	w.certifiedValues[write.ValueHash] = true
	if err := certificate.Verify(w.certifiers[certificate.ConfigurationSequence], write, entryIndex); err != nil {
		w.failf(Rule, "entry %d has an invalid certificate: %v", entryIndex, err)
	}
}

// checkLargeValues requires each certified value of the signed log on the disks of f+1 correct members, apart from those that have lost a disk.
// It does not count what members fetch in the background, so the certificate alone must ensure it.
func (w *world) checkLargeValues() {
	for index, entry := range w.main.entries {
		if entry.Write == nil || !w.certifiedValues[entry.Write.ValueHash] {
			continue
		}
		hash, holderCount := entry.Write.ValueHash, 0
		for _, a := range w.aggregators {
			if slices.Contains(a.staged.blobs, hash) || (len(a.lostLogs) > 0 && slices.Contains(w.copies[hash], a.process)) {
				holderCount++
			}
		}
		if holderCount <= groupSize-aggregatorQuorum {
			w.failf(Confirmation, "the value of entry %d is on the disks of %d correct members", index, holderCount)
		}
	}
}

// checkReleases requires that no write of released can follow the saved log under the terms that a has signed.
func (w *world) checkReleases(a *aggregator, saved protocol.TreeHead, released []staging.Pin) {
	if slices.ContainsFunc(released, func(pin staging.Pin) bool {
		return pin.ExpiryIndex > saved.Size && pin.Version > (&logCopy{branch: w.findBranch(saved), size: saved.Size}).getKeyState().Version
	}) {
		w.failf(Rule, "%s releases a value whose write may follow the saved log of size %d", a.name, saved.Size)
	}
}

// tickStaging runs the checks once a slot, and sometimes sends a member requests that must not take the owner's quota.
func (w *world) tickStaging() {
	if w.step%stepsPerSlot != 0 {
		return
	}
	w.checkLargeValues()
	w.checkCosignedValues()
	if a := drawElement(w.random, w.aggregators...); a.isRunning && !w.faults.hasEnded && w.drawChance(0.05) {
		w.misuseStaging(a)
	}
}

func makeStageRequest(write protocol.Write, value []byte) *api.StageRequest {
	return &api.StageRequest{
		StagingTerms: api.StagingTerms{ValueBytes: uint64(len(value)), ExpiryIndex: wire.MaxUint}, WriteWithValue: protocol.WriteWithValue{Write: write, Value: value},
	}
}

func (w *world) misuseStaging(a *aggregator) {
	const greedyValueCount = 8 // They fill the quota.
	w.countEvent("misuse of staging")
	makeRequest := func(index int, signer *protocol.PrivateKey) *api.StageRequest {
		value := bytes.Repeat([]byte{byte(index)}, stagingQuotaBytes/greedyValueCount)
		write := protocol.Write{Key: fmt.Sprint("greedy/", index), Version: 1, RegistrationVersion: 1, ValueHash: protocol.HashBytes(value)}
		w.identity.SignWrite(&write, signer)
		return makeStageRequest(write, value)
	}
	forged, corrupt := makeRequest(0, greedyKey), makeRequest(0, greedyKey)
	forged.Write.Version++
	corrupt.Value[0]++
	invalid := []*api.StageRequest{forged, corrupt, makeRequest(0, serverKey)}
	if state := a.log.getKeyState(); state.Version > 0 {
		applied := a.log.branch.entries[state.LogSize-1].Write
		invalid = append(invalid, makeStageRequest(*applied, w.values[applied.ValueHash]))
	}
	for index, request := range invalid {
		if a.handleStage(request).IsStaged {
			w.failf(Rule, "%s stages the value of invalid request %d", a.name, index)
		}
	}
	stagedCount := 0
	for index := range greedyValueCount {
		if a.handleStage(makeRequest(index, greedyKey)).IsStaged {
			stagedCount++
		}
	}
	if stagedCount > greedyValueCount/2 {
		w.failf(BoundedState, "%s gives one publisher %d/%d of its staging quota", a.name, stagedCount, greedyValueCount)
	}
}
