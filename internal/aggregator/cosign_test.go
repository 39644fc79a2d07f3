package aggregator

import (
	"testing"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
)

func (c *cluster) getCosigners() *protocol.Cosigners {
	return protocol.NewCosigners(c.genesis.ID(), c.server.log.Log, &c.genesis.Log)
}

func (c *cluster) waitForCosignature(index int, size uint64) {
	c.Helper()
	var response api.CosignResponse
	c.waitUntil("a cosignature", func() bool {
		response = api.CosignResponse{}
		c.requireNoError(c.callAggregator(index, api.RouteCosign, &api.CosignRequest{MinimumSize: size}, &response))
		return response.Cosignature != nil && response.Cosignature.Head.Size >= size
	})
	c.requireNoError(c.getCosigners().VerifyCosignature(response.Cosignature))
}

func (c *cluster) queryView(index int, view protocol.Checkpoint, observations ...protocol.Observation) (answer protocol.ViewAnswer) {
	c.Helper()
	c.requireNoError(c.callAggregator(index, protocol.RouteView, &protocol.ViewQuery{Log: c.server.log.ID, View: view, Observations: observations}, &answer))
	c.requireNoError(c.getCosigners().VerifyViewAnswer(view.TreeHead, index, &answer))
	return answer
}

func TestViewIsConfirmedUntilThereIsEvidence(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.startAggregators(0, 1, 2)
	served, view := c.server.forkLog().Observe("key", protocol.Hash{1}), c.server.writeKey("key", "revoked")
	latest := c.server.writeKey("other", "first")
	for index := range 3 {
		c.waitForCosignature(index, latest.Size)
		c.waitUntil("one answer has all cosignatures", func() bool {
			members, err := c.getCosigners().VerifyDetachedConfirmation(view.TreeHead, c.queryView(index, view).Confirmation)
			if err != nil || (members != 1<<index && members != 0b111) {
				t.Fatalf("members are %b with error %v; expected member %d, or all", members, err, index)
			}
			c.queryView(index, c.server.writeKey("other", "next")) // A new view repeats a collection that has timed out.
			return members == 0b111
		})
	}
	answer := c.queryView(0, served.Checkpoint, *served)
	if answer.Status != protocol.ViewConflicting || answer.Confirmation != nil || answer.Evidence == nil || answer.Evidence.Equivocation.Served.Key != "key" {
		t.Fatalf("answer is %+v; expected a conflict with evidence that names the key", answer)
	}
	if answer = c.queryView(0, view); answer.Confirmation != nil || answer.Evidence == nil {
		t.Fatalf("the repeated answer is %+v; expected evidence and no confirmation", answer)
	}
	answer = protocol.ViewAnswer{}
	c.requireNoError(c.callAggregator(0, protocol.RouteView, &protocol.ViewQuery{Log: c.server.log.ID, View: view, OmitsEvidence: true}, &answer))
	if answer.Confirmation != nil || answer.Evidence != nil || answer.IsStatusNormal {
		t.Fatalf("the answer with OmitsEvidence is %+v; expected neither evidence nor a confirmation", answer)
	}
}

func TestQueriedViewSuspendsCosigningUntilItsEntriesArrive(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.startAggregators(0, 1, 2)
	for index := range c.server.modes {
		c.server.modes[index].Store(int32(modeWithholding))
	}
	view := c.server.writeKey("key", "second")
	if answer := c.queryView(0, view); answer.Status != protocol.ViewUnknown || answer.Confirmation != nil || !answer.IsStatusNormal {
		t.Fatalf("answer is %+v; expected unknown and no confirmation", answer)
	}
	c.waitUntil("the suspension", func() bool { return c.getStatus(1).Suspension == audit.SuspensionMissingView })
	c.server.modes[0].Store(int32(modeServing))
	c.waitForCosignature(1, view.Size)
}

func TestRetirementOutlastsARestart(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.startAggregators(0, 1, 2)
	view := c.server.writeKey("key", "second")
	c.waitForCosignature(0, view.Size)
	var last protocol.LastHead
	sealed := encodedMessage(protocol.Transaction{Retire: new(protocol.Retirement)}.Seal(c.genesis.ID(), c.server.log.ID, protocoltest.NewKey("owner")))
	c.requireNoError(c.callAggregator(0, protocol.RouteRetire, &sealed, &last))
	if err := c.getCosigners().VerifyLastHead(&last); err != nil || last.Head.Size < view.Size {
		t.Fatalf("last head has size %d with error %v; expected at least %d", last.Head.Size, err, view.Size)
	}
	c.stops[0]()
	c.startAggregators(0)
	if answer := c.queryView(0, view); answer.Confirmation != nil || answer.IsStatusNormal || c.getStatus(0).Suspension != audit.SuspensionRetired {
		t.Fatalf("answer is %+v with suspension %q; expected no confirmation, and retired", answer, c.getStatus(0).Suspension)
	}
}

func TestRelayedAnswersAreSigned(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.startAggregators(0, 1, 2)
	view, nonce := c.server.writeKey("key", "second"), protocol.Hash{7}
	batch := &protocol.AttestationBatch{Attestations: []protocol.Attestation{*c.newAttestation(1, view), *c.newAttestation(2, view), *c.newAttestation(3, view)}}
	batch.Attestations[1].RejectedCount++
	boundaries := &protocol.RelayedBoundaries{Boundaries: make([]protocol.SignedBoundary, 3)}
	for member := range 3 {
		var response protocol.AcknowledgmentBatch
		c.requireNoError(c.callAggregator(member, protocol.RouteAttestBatch, batch, &response))
		hashes := []protocol.Hash{batch.Attestations[0].Hash(), batch.Attestations[1].Hash(), batch.Attestations[2].Hash()}
		acknowledgments := c.server.log.ExpandAcknowledgments(c.genesis.ID(), c.genesis.Log.AggregatorGroups[0][member].PublicKey, batch, hashes, &response)
		if acknowledgments[1] != nil {
			t.Fatal("an attestation with an invalid signature is acknowledged")
		}
		for _, index := range []int{0, 2} {
			relayed := &protocol.RelayedAcknowledgment{Member: uint64(member), Acknowledgment: *acknowledgments[index]}
			c.requireNoError(c.server.log.VerifyRelayedAcknowledgment(c.genesis.ID(), c.genesis.Log.AggregatorGroups[0], &batch.Attestations[index], relayed))
		}
		c.requireNoError(c.callAggregator(member, protocol.RouteBoundary, new(protocol.HashBoundaryLeaf(nonce)), &boundaries.Boundaries[member]))
	}
	c.requireNoError(c.getCosigners().VerifyBoundaries(nonce, boundaries))
	c.requireNoError(c.callAggregator(0, protocol.RouteAttestBatch, new(protocol.AttestationBatch), new(protocol.AcknowledgmentBatch)))
}

func TestOnlyServersPushUnverifiedPages(t *testing.T) {
	a, genesis := new(aggregator), protocoltest.NewGenesis(1)
	a.ledgerView.Store(&ledgerView{final: &contract.LogState{Configurations: []protocol.LogConfiguration{genesis.Log}}})
	for role, endpoint := range map[string]protocol.Endpoint{
		"server": genesis.Log.Servers[1], "aggregator": genesis.Log.AggregatorGroups[0][0], "validator": genesis.Validators[0], "anonymous": {},
	} {
		if isServer := a.isServerKey(endpoint.PublicKey); isServer != (role == "server") {
			t.Errorf("isServerKey is %t for role %s", isServer, role)
		}
	}
}
