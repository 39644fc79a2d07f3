package relay

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

type fault string

const (
	faultRefusing         fault = "refusing"
	faultSilent           fault = "silent"
	faultInvalidSignature fault = "invalid signature"
	faultUnknownView      fault = "unknown view"
	faultLateEpoch        fault = "late epoch"
)

// testRelay is a relay with four mock aggregators, which also answer for the validators.
type testRelay struct {
	*testing.T
	genesis   *protocol.Genesis
	log       *protocoltest.Log
	cosigners *protocol.Cosigners
	client    *transport.Client
	relay     *Relay
	// noticeCount counts the violation notices that the aggregators have signed.
	noticeCount atomic.Int64
}

// startRelay gives the first aggregators one of faults each.
func startRelay(t *testing.T, faults ...fault) *testRelay {
	r := &testRelay{T: t, genesis: protocoltest.NewGenesis(1), log: protocoltest.NewLog()}
	r.log.AppendTick(protocol.Hash{})
	r.log.AppendTick(protocol.Hash{})
	group := r.genesis.Log.AggregatorGroups[0]
	var servers []*inbound.Server
	for member := range len(group) + 1 {
		server, err := inbound.Listen("127.0.0.1:0", inbound.ServerOptions{Key: makeMemberKey(member)})
		testutil.RequireNoError(t, err)
		if servers = append(servers, server); member < len(group) {
			group[member] = server.Endpoint()
			r.serveAggregator(server, member, append(faults, "", "", "", "")[member])
		}
	}
	r.cosigners = protocol.NewCosigners(r.genesis.ID(), r.log.Log, &r.genesis.Log)
	clients := map[protocol.Endpoint]*transport.Client{}
	relay := New(servers[len(group)], Options{
		Genesis: r.genesis, Configuration: &r.genesis.Log,
		Dial: func(endpoint protocol.Endpoint) (*transport.Client, error) { return clients[endpoint], nil },
		Prove: func(_ context.Context, head protocol.TreeHead, positions []uint64) (protocol.RangeProof, error) {
			return r.log.Prove(head.Size, positions...), nil
		},
	})
	for _, server := range servers {
		client, err := transport.NewClient(server.Endpoint(), transport.ClientOptions{Stream: true})
		testutil.RequireNoError(t, err)
		t.Cleanup(client.Close)
		clients[server.Endpoint()], r.client = client, client
	}
	for index, validator := range r.genesis.Validators {
		clients[validator] = clients[group[index%len(group)]]
	}
	r.relay = relay
	for _, server := range servers { // Their handlers read clients, and a socket orders no memory access.
		testutil.RunInBackground(t.Context(), t, server.Serve)
	}
	testutil.RunInBackground(t.Context(), t, relay.Run)
	return r
}

func makeMemberKey(member int) *protocol.PrivateKey {
	return protocoltest.NewKey(fmt.Sprint("aggregator", member))
}

// handleWithFault serves answer, which returns the response and one of its signatures for each item.
func handleWithFault[T any, Request wire.Pointer[T]](server *inbound.Server, route string, injected fault, answer func(Request) (wire.Message, []*protocol.Signature)) {
	server.Handle(route, protocol.MaxMessageBytes, inbound.BlockingWire(func(ctx context.Context, request Request) (wire.Message, error) {
		if injected == faultSilent {
			<-ctx.Done()
		}
		if injected == faultRefusing {
			return nil, protocol.Errorf(protocol.CodeInvalid, "refused")
		}
		response, signatures := answer(request)
		for _, signature := range signatures {
			if injected == faultInvalidSignature {
				signature[0] ^= 1
			}
		}
		return response, nil
	}))
}

func (r *testRelay) serveAggregator(server *inbound.Server, member int, injected fault) {
	key, epoch, status := makeMemberKey(member), uint64(7), protocol.ViewMatched
	if injected == faultLateEpoch {
		epoch = 9
	}
	if injected == faultUnknownView {
		status = protocol.ViewUnknown
	}
	handleWithFault(server, protocol.RouteAttestBatch, injected, func(batch *protocol.AttestationBatch) (wire.Message, []*protocol.Signature) {
		response := &protocol.AcknowledgmentBatch{Trees: []protocol.AcknowledgmentTree{{Epoch: epoch}}}
		tree, hashes := &response.Trees[0], []protocol.Hash{}
		for index, attestation := range batch.Attestations {
			tree.Leaves = append(tree.Leaves, protocol.AcknowledgedAttestation{Index: uint64(index), Statuses: []protocol.ViewStatus{status}})
			hashes = append(hashes, attestation.Hash())
		}
		r.log.SignAcknowledgmentTree(r.cosigners.Ledger, tree, hashes, key)
		return response, []*protocol.Signature{&tree.Signature}
	})
	handleWithFault(server, protocol.RouteBoundary, injected, func(nonceRoot *protocol.Hash) (wire.Message, []*protocol.Signature) {
		signed := r.cosigners.SignBoundary(*nonceRoot, protocol.EpochResponse{Epoch: epoch}, member, key)
		return &signed, []*protocol.Signature{&signed.Signature}
	})
	handleWithFault(server, protocol.RouteViolation, injected, func(view *protocol.Checkpoint) (wire.Message, []*protocol.Signature) {
		r.noticeCount.Add(1)
		notice := r.cosigners.SignViolationNotice(view.TreeHead, member, key)
		return &notice, []*protocol.Signature{&notice.Signature}
	})
	handleWithFault(server, protocol.RouteLogStatus, injected, func(*wire.Empty) (wire.Message, []*protocol.Signature) {
		configuration := r.genesis.Log
		configuration.Sequence = 1
		proof := protocoltest.ProveLogStatus(r.genesis, protocol.LogStatus{Configurations: []protocol.LogConfiguration{configuration}})
		return proof, []*protocol.Signature{&proof.Signatures[0].Signature}
	})
	handleWithFault(server, protocol.RouteProgress, injected, func(*protocol.ProgressRequest) (wire.Message, []*protocol.Signature) {
		proof := protocoltest.ProveRecords(r.genesis, protocol.Record{Log: r.log.ID, Progress: &protocol.Progress{Saved: r.log.Checkpoint().TreeHead}})[0]
		return &protocol.ProgressResponse{Record: *proof}, []*protocol.Signature{&proof.Finality.Signatures[0].Signature}
	})
}

func (r *testRelay) makeAttestation(client int) *protocol.Attestation {
	attestation := &protocol.Attestation{Log: r.log.ID, Views: []protocol.Checkpoint{r.log.Checkpoint()}}
	attestation.Sign(protocoltest.NewKey(fmt.Sprint("client", client)))
	return attestation
}

// call repeats a request that took the relay's whole timeout, which depends on the machine's speed.
func (r *testRelay) call(route string, request, response wire.Message) (err error) {
	for range 10 {
		reflect.ValueOf(response).Elem().SetZero() // wire.Decode needs a zero value.
		start := time.Now()
		if err = transport.CallWire(r.Context(), r.client, route, request, response); time.Since(start) < batchTimeout {
			break
		}
	}
	return err
}

func (r *testRelay) checkAttestation(client int) error {
	attestation, response := r.makeAttestation(client), new(protocol.RelayedAcknowledgments)
	if err := r.call(protocol.RouteRelayAttest, attestation, response); err != nil {
		return err
	}
	var members protocol.MemberSet
	for _, relayed := range response.Acknowledgments {
		if err := r.log.VerifyRelayedAcknowledgment(r.cosigners.Ledger, r.cosigners.Group, attestation, &relayed); err != nil {
			return err
		}
		if relayed.Acknowledgment.Epoch == 7 && relayed.Acknowledgment.Statuses[0] == protocol.ViewMatched {
			members |= 1 << relayed.Member
		}
	}
	if !r.cosigners.IsQuorum(members) {
		return fmt.Errorf("only members %b match the view in epoch 7", members)
	}
	return nil
}

func (r *testRelay) checkQueries(client int) error {
	nonce, boundaries, progress := protocol.Hash{byte(client)}, new(protocol.RelayedBoundaries), new(protocol.ProgressResponse)
	if err := errors.Join(r.call(protocol.RouteRelayBoundary, &nonce, boundaries), r.call(protocol.RouteProgress, &protocol.ProgressRequest{Positions: []uint64{1}}, progress)); err != nil {
		return err
	}
	proven, err := progress.Proof.Verify(r.log.Checkpoint().TreeHead)
	if err != nil {
		return err
	}
	return errors.Join(r.cosigners.VerifyBoundaries(nonce, boundaries), progress.Record.Verify(r.genesis, nil), proven.CheckLeaf(0, protocol.HashLeaf(r.log.Entries[0])))
}

func TestOneFaultyAggregatorSpoilsNoAnswer(t *testing.T) {
	for _, injected := range []fault{"none", faultRefusing, faultSilent, faultInvalidSignature, faultUnknownView, faultLateEpoch} {
		t.Run(string(injected), func(t *testing.T) {
			t.Parallel()
			r := startRelay(t, injected)
			var clients sync.WaitGroup
			for client := range 32 {
				clients.Go(func() {
					time.Sleep(time.Duration(client/4) * attestationInterval) // Each batch asks a random quorum first.
					if err := errors.Join(r.checkAttestation(client), r.checkQueries(client)); err != nil {
						t.Errorf("client %d: %v", client, err)
					}
				})
			}
			clients.Wait()
		})
	}
}

func TestRefusalsNameTheirCause(t *testing.T) {
	r := startRelay(t, faultRefusing, faultInvalidSignature)
	for _, test := range []struct {
		route    string
		request  wire.Message
		expected protocol.ErrorCode
	}{
		{protocol.RouteRelayAttest, r.makeAttestation(0), protocol.CodeUnavailable},
		{protocol.RouteRelayBoundary, new(protocol.Hash), protocol.CodeUnavailable},
		{protocol.RouteRelayAttest, new(protocol.Attestation), protocol.CodeNotFound},
		{protocol.RouteRelayAttest, new(wire.Empty), protocol.CodeInvalid},
		{protocol.RouteRelayBoundary, new(wire.Empty), protocol.CodeInvalid},
	} {
		if err := r.call(test.route, test.request, new(wire.Empty)); !protocol.HasCode(err, test.expected) {
			t.Errorf("%s: error is %v; expected code %d", test.route, err, test.expected)
		}
	}
}

func TestRelayProvesANewConfigurationDespiteFaultyValidators(t *testing.T) {
	r := startRelay(t, faultRefusing, faultSilent, faultInvalidSignature)
	r.relay.SetFinalSequence(1)
	var proof protocol.LogStatusProof
	testutil.RequireNoError(t, r.call(protocol.RouteLogStatus, new(wire.Empty), &proof))
	testutil.RequireNoError(t, proof.Verify(r.genesis, nil))
	if sequence := proof.Status.LatestConfiguration().Sequence; sequence != 1 {
		t.Fatalf("the proven sequence is %d; expected 1", sequence)
	}
}
