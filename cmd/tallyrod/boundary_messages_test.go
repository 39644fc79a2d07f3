package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/aggregator"
	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/internal/api"
	ledgerapi "github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/internal/ledger/consensus"
	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/platform/keyfile"
	"github.com/tallyrod/tallyrod/internal/receipt"
	"github.com/tallyrod/tallyrod/internal/simulation/devnet"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// requestTypes has every public route.
var requestTypes = map[string]wire.Message{
	protocol.RouteRead: new(protocol.ReadRequest), protocol.RouteConfirmedRead: new(protocol.ReadRequest), receipt.RouteBatch: new(receipt.BatchRequest),
	protocol.RouteWrite: new(protocol.WriteRequest), protocol.RouteConfirmedWrite: new(protocol.WriteRequest), protocol.RouteConfirmation: new(protocol.TreeHead),
	protocol.RouteEntries: new(protocol.EntriesRequest), protocol.RouteProof: new(protocol.ProofRequest),
	api.RouteTakeover:     new(api.TakeoverRequest),
	protocol.RouteRecords: new(protocol.RecordsRequest), protocol.RouteHolder: new(protocol.HolderRequest), protocol.RouteRecordsAt: new(protocol.RecordsAtRequest),
	protocol.RouteAttest: new(protocol.Attestation), protocol.RouteRelayAttest: new(protocol.Attestation), protocol.RouteAttestBatch: new(protocol.AttestationBatch),
	protocol.RouteReceipts: new(protocol.ReceiptUpload), protocol.RouteView: new(protocol.ViewQuery), protocol.RouteReport: new(protocol.ViewReport), api.RouteCosign: new(api.CosignRequest),
	api.RouteStage:         new(api.StageRequest),
	protocol.RouteProgress: new(protocol.ProgressRequest), protocol.RouteBundleProof: new(protocol.BundleProofRequest), protocol.RouteLogProof: new(protocol.LogProofRequest),
	protocol.RouteBoundary: new(protocol.Hash), protocol.RouteRelayBoundary: new(protocol.Hash), protocol.RouteEdges: new(protocol.Hash),
	protocol.RouteViolation: new(protocol.Checkpoint), protocol.RouteRelayViolation: new(protocol.Checkpoint),
	protocol.RouteForce:           new(protocol.ForceRequest),
	protocol.RouteVoidedDeletions: new(protocol.VoidedDeletionsRequest), api.RouteHashGroup: new(api.HashGroupRequest),
	protocol.RouteMemberRead: new(protocol.MemberReadRequest), protocol.RouteRetire: new(protocol.Transaction), protocol.RouteSubmit: new(protocol.Transaction), aggregator.RouteGossip: new(audit.Gossip),
	protocol.RouteRecordProof: new(protocol.RecordRequest), ledgerapi.RouteRecords: new(protocol.RecordRequest), ledgerapi.RouteFindRecord: new(ledgerapi.LabelRequest),
	ledgerapi.RouteHeads: new(ledgerapi.HeadsRequest), ledgerapi.RouteState: new(protocol.Hash), ledgerapi.RouteFinal: new(protocol.Hash),
	protocol.RouteCommitment: new(protocol.CommitmentRequest), ledgerapi.RouteRecordTimes: new(protocol.RecordRequest), ledgerapi.RouteQueuedViews: new(ledgerapi.QueuedViewsRequest),
	aggregator.RouteSummary: new(boolField), ledgerapi.RouteStatus: new(uintField),
	aggregator.RouteFinalState: new(wire.Empty),
	api.RouteOffer:             new(api.Offer),
	api.RouteCompareLog:        &api.CompareRequest{Size: 1, WithPage: true},
	protocol.RouteDiskLow:      new(wire.Empty), protocol.RouteEpoch: new(wire.Empty), protocol.RouteServerState: new(wire.Empty),
	protocol.RouteRelayStatus: new(protocol.StatusRequest), ledgerapi.RouteSignStatus: new(protocol.StatusRequest),
	protocol.RouteLogStatus: new(wire.Empty), protocol.RouteLedgerID: new(wire.Empty), protocol.RoutePing: new(wire.Empty),
}

// signedRoutes take a request that starts with a nonce.
var signedRoutes = []string{aggregator.RouteSummary, aggregator.RouteFinalState, api.RouteCompareLog}

type (
	boolField bool
	uintField uint64
)

func (f *boolField) Code(c *wire.Codec) { c.Bool((*bool)(f)) }
func (f *uintField) Code(c *wire.Codec) { c.Uint((*uint64)(f)) }

// messageGenerator fills messages with zero, absent, plausible and maximal fields.
type messageGenerator struct {
	*rand.Rand
	ledgerID protocol.Hash
	log      *protocol.Log
	// checkpoint is genuine. signingKey signs other checkpoints, and senderKey everything else.
	checkpoint            protocol.Checkpoint
	signingKey, senderKey *protocol.PrivateKey
	// elementBudget keeps nested lists small.
	elementBudget int
	isSigning     bool
}

func drawElement[T any](g *messageGenerator, elements ...T) T { return elements[g.IntN(len(elements))] }

func (g *messageGenerator) fillValue(value reflect.Value) {
	switch value.Kind() {
	case reflect.Bool:
		value.SetBool(g.IntN(2) == 0)
	case reflect.Uint8:
		value.SetUint(drawElement[uint64](g, 0, 1, 1, 2, protocol.MaxTreeHeight))
	case reflect.Uint64:
		value.SetUint(drawElement(g, 0, 0, 1, 2, g.checkpoint.Size-1, g.checkpoint.Size, 1<<32, wire.MaxUint-1, wire.MaxUint))
	case reflect.String:
		value.SetString(drawElement(g, "", "demo/key", "demo/absent", protocol.RegistrationPrefix+"demo", strings.Repeat("k", protocol.MaxKeyBytes)))
	case reflect.Array:
		reflect.Copy(value, reflect.ValueOf(drawElement(g, protocol.Hash{}, g.log.ID, g.log.ID, g.checkpoint.Root)))
	case reflect.Pointer:
		if g.IntN(2) == 0 {
			value.Set(reflect.New(value.Type().Elem()))
			g.fillValue(value.Elem())
		}
	case reflect.Slice:
		length := min(g.elementBudget, drawElement(g, 0, 0, 1, 1, 1, 2, protocol.MaxViews, protocol.MaxReadKeys, protocol.MaxRequestKeys))
		if value.Type().Elem().Size() > 32 { // Only lists of small elements may be longer.
			length = min(length, protocol.MaxReadKeys)
		}
		g.elementBudget -= length
		value.Set(reflect.MakeSlice(value.Type(), length, length))
		for index := range length {
			g.fillValue(value.Index(index))
		}
	case reflect.Struct:
		for field, fieldValue := range value.Fields() {
			if field.IsExported() {
				g.fillValue(fieldValue)
			}
		}
		if value.Type() == reflect.TypeFor[protocol.Transaction]() { // A union encodes its last variant, so the later ones are cleared.
			for index := g.IntN(value.NumField()); index < value.NumField(); index++ {
				value.Field(index).SetZero()
			}
		}
		if blocks, isBlocks := value.Addr().Interface().(*consensus.Blocks); isBlocks { // A nil element has no encoding.
			blocks.Blocks = slices.DeleteFunc(blocks.Blocks, func(block *consensus.Block) bool { return block == nil })
		}
		if predecessor := value.FieldByName("Predecessor"); predecessor.IsValid() && !value.FieldByName("Binding").Interface().(protocol.Binding).HasFormat2() {
			predecessor.SetZero() // Only entry format 2 has an encoding for it.
		}
		if write, isWrite := value.Addr().Interface().(*protocol.Write); isWrite {
			restrictWriteFlags(write)
		}
		if variant := g.IntN(6); g.isSigning {
			g.signValue(value.Addr().Interface(), variant)
		}
	}
}

// restrictWriteFlags clears the fields that only a tombstone of entry format 2 without a predecessor may have, and leaves at most one.
func restrictWriteFlags(write *protocol.Write) {
	if !write.Tombstone || !write.Binding.HasFormat2() || write.Predecessor != (protocol.Hash{}) {
		write.IsForced, write.Policy = false, ""
	} else if write.IsForced {
		write.Policy = ""
	}
}

// signValue lets a message pass the checks of its signatures.
func (g *messageGenerator) signValue(value any, variant int) {
	switch value := value.(type) {
	case *protocol.Checkpoint:
		*value = []protocol.Checkpoint{g.checkpoint, g.log.SignCheckpoint(value.TreeHead, g.signingKey)}[variant%2]
	case *protocol.Commitment:
		*value = g.log.SignCommitment(g.ledgerID, value.Epoch, value.Checkpoint, g.signingKey)
	case *protocol.CommitmentRequest:
		signed := g.log.SignCommitmentRequest(g.ledgerID, value.Epoch, g.senderKey)
		value.Aggregator, value.Signature = signed.Aggregator, signed.Signature
	case *consensus.Vote:
		value.Signature = g.senderKey.Sign(protocol.VoteStatement(g.ledgerID, value.SourceHeight, value.Target.Hash()))
	case *protocol.Write:
		if !g.log.HasFormat2() {
			value.Predecessor = protocol.Hash{}
		}
		g.log.SignWrite(value, g.senderKey)
	case *protocol.Attestation:
		value.Sign(g.senderKey)
	case *protocol.Observation:
		// The entry is the last of a log of 2^height + 1 entries.
		if height := []int{0, 3, 40}[variant%3]; value.Entry.Write != nil {
			frontier := protocol.Frontier{Size: 1<<height + 1, Hashes: []protocol.Hash{{}, value.Entry.LeafHash()}}
			*value = protocol.Observation{
				Checkpoint: g.log.SignCheckpoint(frontier.Head(), g.signingKey), Index: 1 << height, Entry: value.Entry, Key: value.Entry.Write.Key,
				Proof: protocol.RangeProof{Cuts: []uint64{1 << height, frontier.Size}, Hashes: frontier.Hashes},
			}
		}
	}
}

func (g messageGenerator) generateMessage(messageType reflect.Type, seed uint64, isSigning bool) wire.Message {
	g.Rand, g.isSigning = rand.New(rand.NewPCG(seed, 0)), isSigning
	g.elementBudget = drawElement(&g, 8, 8, 8, 100, 100, 100, 100, 1100)
	value := reflect.New(messageType)
	g.fillValue(value.Elem())
	return value.Interface().(wire.Message)
}

// generateRequest returns a request that decodes as the type of example.
func (g *messageGenerator) generateRequest(route string, example wire.Message) []byte {
	if slices.Contains(signedRoutes, route) {
		return slices.Concat(g.generateBody("", new(protocol.Hash)), g.generateBody(route, example))
	}
	return g.generateBody(route, example)
}

func (g *messageGenerator) generateBody(route string, example wire.Message) []byte {
	for messageType := reflect.TypeOf(example).Elem(); ; {
		// Most messages do not decode, so only the others are generated again with signatures.
		seed := g.Uint64()
		if wire.Decode(wire.Encode(g.generateMessage(messageType, seed, false)), reflect.New(messageType).Interface().(wire.Message)) != nil {
			continue
		}
		message := g.generateMessage(messageType, seed, true)
		if transaction, isTransaction := message.(*protocol.Transaction); isTransaction {
			return transaction.Seal(g.ledgerID, g.log.ID, drawElement(g, g.senderKey, g.signingKey))
		}
		switch route {
		case ledgerapi.RouteStatus:
			return fmt.Appendf(nil, `{"from_height":%d}`, *message.(*uintField))
		case aggregator.RouteGossip, aggregator.RouteSummary, aggregator.RouteFinalState:
			return wire.Encode(aggregator.SealPeerRequest(g.log.ID, g.senderKey, route, message))
		}
		return wire.Encode(message)
	}
}

// sendRequests sends requestCount requests of each route to node, and returns how many it answered without an error.
func (g messageGenerator) sendRequests(t *testing.T, node *deployment.Node, requestCount int) int64 {
	caller, err := transport.NewClient(node.Endpoint, transport.ClientOptions{Stream: true})
	testutil.RequireNoError(t, err)
	defer caller.Close()
	var calls sync.WaitGroup
	var successCount atomic.Int64
	for route, example := range requestTypes {
		g.Rand = rand.New(rand.NewChaCha8(protocol.HashKey(node.Name + route)))
		for range requestCount {
			request := g.generateRequest(route, example)
			calls.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), time.Second) // Some requests are long polls.
				defer cancel()
				if _, err := caller.Call(ctx, route, request); err == nil {
					successCount.Add(1)
				}
			})
		}
	}
	calls.Wait()
	return successCount.Load()
}

func loadNodeKey(t *testing.T, node *deployment.Node) *protocol.PrivateKey {
	key, err := keyfile.Load(filepath.Join(node.Directory, "node.key"))
	testutil.RequireNoError(t, err)
	return key
}

// startBoundaryCluster returns a cluster that holds demo/key, and a generator that signs with an anonymous key.
func startBoundaryCluster(t *testing.T) (*testDirectory, *devnet.Cluster, messageGenerator) {
	d := newTestDirectory(t)
	cluster, err := devnet.Start(t.Context(), devnet.Options{
		Directory: d.path, Executable: "tallyrod", ValidatorCount: 4, EdgeCount: 1,
		Settings: deployment.Settings{Plaintext: true, Ledger: deployment.Ledger{BlockInterval: 100 * time.Millisecond}},
	})
	testutil.RequireNoError(t, err)
	t.Cleanup(cluster.Stop)
	testutil.RequireNoError(t, cluster.WriteClientFiles(t.Context()))
	d.runWithCode(0, "value", "put demo/key")
	callNode := func(node *deployment.Node, route string, request, response wire.Message) error {
		caller, err := transport.NewClient(node.Endpoint, transport.ClientOptions{})
		testutil.RequireNoError(t, err)
		defer caller.Close()
		ctx, cancel := context.WithTimeout(t.Context(), commandTimeout)
		defer cancel()
		return transport.CallWire(ctx, caller, route, request, response)
	}
	var latest protocol.ProofResponse
	testutil.RequireNoError(t, callNode(cluster.ListNodes(deployment.RoleServer)[0], protocol.RouteProof, new(protocol.ProofRequest), &latest))
	anonymousKey := protocol.GenerateKey()
	return d, cluster, messageGenerator{
		ledgerID: cluster.Genesis.ID(), log: protocol.NewLog(cluster.Genesis.Log.Descriptor, nil), checkpoint: latest.Checkpoint,
		signingKey: anonymousKey, senderKey: anonymousKey,
	}
}

func TestLongNodesSurviveBoundaryMessages(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	d, cluster, generator := startBoundaryCluster(t)
	sendToEachRole := func() {
		for _, role := range []deployment.Role{deployment.RoleEdge, deployment.RoleServer, deployment.RoleAggregator, deployment.RoleValidator} {
			successCount := generator.sendRequests(t, cluster.ListNodes(role)[0], 100)
			if testutil.RequireNoError(t, cluster.CheckExits()); successCount == 0 {
				t.Fatalf("the %s accepted no request", role)
			}
		}
	}
	sendToEachRole()
	d.expectValue("demo/key", "value")
	d.waitForAudit("demo/key")

	// The provider and a faulty aggregator sign the next requests, and the audit must still convict.
	generator.signingKey = cluster.SigningKey
	generator.senderKey = loadNodeKey(t, cluster.ListNodes(deployment.RoleAggregator)[3])
	sendToEachRole()
	follower := d.startProcess("verdicts --follow --json")
	for outcomes := []protocol.Outcome(nil); !slices.Contains(outcomes, protocol.Convicted); {
		var entry struct{ Verdict *protocol.Verdict }
		if follower.readResult(&entry); entry.Verdict != nil {
			outcomes = append(outcomes, entry.Verdict.Outcome)
		}
	}
	testutil.RequireNoError(t, cluster.CheckExits())
}

// generateBody discards what does not decode, so a write that rarely decodes would leave no request with several writes.
func TestGeneratedWritesDecode(t *testing.T) {
	generator, decodedCount := messageGenerator{log: new(protocol.Log), checkpoint: protocol.Checkpoint{TreeHead: protocol.TreeHead{Size: 3}}}, 0
	for seed := range uint64(1000) {
		if wire.Decode(wire.Encode(generator.generateMessage(reflect.TypeFor[protocol.Write](), seed, false)), new(protocol.Write)) == nil {
			decodedCount++
		}
	}
	if decodedCount < 750 { // The others have a binding with nonce 0.
		t.Errorf("%d of 1000 writes decode; expected at least 750", decodedCount)
	}
}
