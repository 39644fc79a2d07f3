package main

import (
	"context"
	"encoding/binary"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/fxamacker/cbor/v2"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/internal/ledger/consensus"
	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	raftcluster "github.com/tallyrod/tallyrod/internal/server/cluster"
	"github.com/tallyrod/tallyrod/internal/server/cosigning"
	"github.com/tallyrod/tallyrod/internal/server/replication"
	"github.com/tallyrod/tallyrod/internal/server/sequencing"
	"github.com/tallyrod/tallyrod/internal/simulation/devnet"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// peerSender calls the peer port of one node with the key of another.
type peerSender struct {
	messageGenerator
	t         *testing.T
	peer      *transport.Peer
	receiver  *deployment.Node
	clusterID replication.ClusterID
	ownerKey  *protocol.PrivateKey
}

type requestBuilder func(s *peerSender) []byte

var validatorPeerRequests = map[string]requestBuilder{"/v1/ledger/message": (*peerSender).generateConsensusMessage}

// serverPeerRequests lists the fields of each request whose type is unexported.
var serverPeerRequests = map[string]requestBuilder{
	"/v4/server/final-state": joinFields(), "/v4/server/retention": joinFields(),
	"/v4/server/serving": joinFields(), "/v4/raft/snapshot-keepalive": joinFields(),
	"/v4/server/prefix": joinFields(new(protocol.TreeHead)), "/v4/raft/proposals": joinFields(new(uintField), new(uintField), new(uintField)),
	api.RouteStage: (*peerSender).generateStageRequest, "/v4/server/fetch-value": joinFields(new(protocol.Write)),
	"/v4/server/history": func(s *peerSender) []byte {
		const storageVersion = 1
		return append([]byte{storageVersion}, joinFields(new(uintField), new(uintField), new(uintField))(s)...)
	},
	raftcluster.RouteSnapshot: (*peerSender).generateSnapshotRequest,
	cosigning.RouteQuorum:     joinFields(new(protocol.Hash), new(boolField), new(uintField), new(uintField), new(uintField), new(cosignaturesField)),

	replication.RouteRecovery: (*peerSender).generateRecoveryRequest, replication.RouteReport: addClusterTag(joinFields(new(boolField), new(boolField))),
	replication.RouteRaft: addClusterTag(func(s *peerSender) []byte {
		return s.generateRaftMessage(raftpb.MessageType(s.IntN(len(raftpb.MessageType_name))))
	}),
	replication.RouteFanout: addClusterTag((*peerSender).generateFanoutAppend),
	replication.RouteProbe: addClusterTag(joinFields(
		new(boolField), new(boolField), new(boolField), new(uintField), new(uintField), new(uintField), new(uintField), new(uintField))),

	sequencing.RouteVerify: addClusterTag((*peerSender).generateSubmission), sequencing.RoutePropose: addClusterTag((*peerSender).generateSubmission),
	sequencing.RouteCollect: addClusterTag((*peerSender).generateRoundNumber), sequencing.RouteCollected: addClusterTag((*peerSender).generateRoundNumber),
	sequencing.RouteRoot: addClusterTag(joinFields(new(uintField), new(protocol.TreeHead))), sequencing.RouteLightClients: addClusterTag(joinFields()),
}

// generateStageRequest gives half of the requests a valid write, so that their terms reach the inventory.
func (s *peerSender) generateStageRequest() []byte {
	if s.IntN(2) == 0 {
		return s.generateRequest("", new(api.StageRequest))
	}
	var request api.StageRequest
	s.fillMessage(&request.StagingTerms)
	request.Value = []byte("value")
	request.ValueBytes = uint64(len(request.Value))
	request.Write = protocol.Write{Key: fmt.Sprint("staged-", s.Uint64()), Version: 1, ValueHash: protocol.HashBytes(request.Value), OperationID: protocol.OperationID{1}}
	s.log.SignWrite(&request.Write, s.ownerKey)
	return wire.Encode(&request)
}

type cosignaturesField []protocol.Cosignature

func (f *cosignaturesField) Code(c *wire.Codec) {
	wire.List(c, (*[]protocol.Cosignature)(f), protocol.MaxGroupSize)
}

func joinFields(examples ...wire.Message) requestBuilder {
	return func(s *peerSender) (request []byte) {
		for _, example := range examples {
			request = append(request, s.generateRequest("", example)...)
		}
		return request
	}
}

func addClusterTag(build requestBuilder) requestBuilder {
	return func(s *peerSender) []byte { return s.clusterID.AppendTag(build(s)) }
}

func (s *peerSender) fillMessage(message wire.Message) {
	testutil.RequireNoError(s.t, wire.Decode(s.generateRequest("", message), message))
}

// drawUint also returns values above wire.MaxUint, which other encodings allow.
func (s *peerSender) drawUint() uint64 {
	return drawElement(&s.messageGenerator, 0, 1, 2, s.checkpoint.Size, wire.MaxUint, math.MaxUint64)
}

func (s *peerSender) generateConsensusMessage() []byte {
	var message consensus.Message
	union := reflect.ValueOf(&message).Elem()
	variant := union.Field(s.IntN(union.NumField()))
	variant.Set(reflect.New(variant.Type().Elem()))
	if s.fillMessage(variant.Interface().(wire.Message)); message.Forward != nil && s.IntN(2) == 0 {
		message.Forward.Transactions = [][]byte{s.generateRequest("", new(protocol.Transaction))}
	}
	return wire.Encode(&message)
}

func (s *peerSender) generateSubmission() []byte {
	var submission sequencing.Submission
	s.fillMessage(&submission)
	submission.Origin = drawElement(&s.messageGenerator, protocol.PublicKey{}, s.senderKey.Public(), s.receiver.PublicKey)
	submission.Sequence = min(s.drawUint(), wire.MaxUint)
	return wire.Encode(&submission)
}

func (s *peerSender) generateRoundNumber() []byte {
	return binary.BigEndian.AppendUint64(nil, s.drawUint())[:drawElement(&s.messageGenerator, 0, sequencing.RoundNumberBytes)]
}

func (s *peerSender) generateSnapshotRequest() []byte {
	if offset := s.generateRequest("", new(uintField)); s.IntN(2) == 0 {
		return append(offset, 0)
	}
	return append([]byte{0, 1}, s.generateRequest("", new(directory.Audit))...)
}

func (s *peerSender) generateRecoveryRequest() []byte {
	request, err := cbor.Marshal(map[string]any{
		"Incarnation": s.drawUint(), "IsColdStart": s.IntN(2) == 0, "LogID": drawElement(&s.messageGenerator, protocol.Hash{}, s.log.ID, s.checkpoint.Root),
	})
	testutil.RequireNoError(s.t, err)
	return request
}

func deriveRaftID(key protocol.PublicKey) uint64 { return binary.BigEndian.Uint64(key[:])>>2 + 1 }

// generateRaftMessage uses the term before the first election. Package replication tests the current term deterministically.
func (s *peerSender) generateRaftMessage(messageType raftpb.MessageType) []byte {
	drawOptional := func() *uint64 { return drawElement(&s.messageGenerator, nil, new(s.drawUint()), new(s.drawUint())) }
	encoded, err := proto.Marshal(&raftpb.Message{
		Type: &messageType, From: new(deriveRaftID(s.senderKey.Public())), To: new(deriveRaftID(s.receiver.PublicKey)),
		Term:    drawElement(&s.messageGenerator, nil, new(uint64(1)), new(uint64(1)), new(uint64(1))),
		LogTerm: drawOptional(), Index: drawOptional(), Commit: drawOptional(), RejectHint: drawOptional(), Reject: new(s.IntN(2) == 0),
		Entries:  drawElement(&s.messageGenerator, nil, []*raftpb.Entry{{Term: drawOptional(), Index: drawOptional()}}),
		Snapshot: drawElement(&s.messageGenerator, nil, new(raftpb.Snapshot)), Context: s.generateRoundNumber(),
	})
	testutil.RequireNoError(s.t, err)
	return encoded
}

func (s *peerSender) generateFanoutAppend() []byte {
	recipients := drawElement(&s.messageGenerator, nil, []uint64{s.drawUint()}, []uint64{deriveRaftID(s.receiver.PublicKey), deriveRaftID(s.senderKey.Public())})
	encoded := s.generateRaftMessage(raftpb.MsgApp)
	return wire.Encode(protocol.Layout(func(c *wire.Codec) {
		wire.Slice(c, &recipients, len(recipients), func(c *wire.Codec, id *uint64) {
			c.Uint(new(*id >> 32))
			c.Uint(new(*id & math.MaxUint32))
		})
		wire.Bytes(c, &encoded, len(encoded))
	}))
}

func connectPeer(t *testing.T, generator messageGenerator, sender, receiver *deployment.Node) *peerSender {
	generator.senderKey = loadNodeKey(t, sender)
	peer, err := transport.NewPeer(generator.senderKey, receiver.PublicKey, net.JoinHostPort(receiver.Host, strconv.Itoa(int(receiver.PeerPort))), transport.ClientOptions{})
	testutil.RequireNoError(t, err)
	t.Cleanup(peer.Close)
	return &peerSender{messageGenerator: generator, t: t, peer: peer, receiver: receiver}
}

func (s *peerSender) callRoute(route string, request []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(s.t.Context(), commandTimeout)
	defer cancel()
	return s.peer.Call(ctx, route, request)
}

func (s *peerSender) fetchClusterID() {
	request, err := cbor.Marshal(map[string]any{"LogID": s.log.ID})
	testutil.RequireNoError(s.t, err)
	var answer struct{ ClusterID replication.ClusterID }
	testutil.WaitUntil(s.t, commandTimeout, s.receiver.Name+" reports its cluster ID", func() bool {
		response, err := s.callRoute(replication.RouteRecovery, request)
		return err == nil && cbor.Unmarshal(response, &answer) == nil && answer.ClusterID != replication.ClusterID{}
	})
	s.clusterID = answer.ClusterID
}

// sendPeerRequests sends requestCount requests of each route, and expects that the receiver decodes some and that no node exits.
func (s *peerSender) sendPeerRequests(cluster *devnet.Cluster, builders map[string]requestBuilder, requestCount int) {
	for _, route := range slices.Sorted(maps.Keys(builders)) {
		s.Rand = rand.New(rand.NewChaCha8(protocol.HashKey(s.receiver.Name + route)))
		var lastErr error
		successCount := 0
		for range requestCount {
			if _, lastErr = s.callRoute(route, builders[route](s)); lastErr == nil {
				successCount++
			}
		}
		testutil.RequireNoError(s.t, cluster.CheckExits())
		// No generated write has a stored or a matching value, so the handlers of values only refuse.
		isValueRefused := strings.HasSuffix(route, "-value") && lastErr != nil && !strings.Contains(lastErr.Error(), route)
		if successCount == 0 && !isValueRefused {
			s.t.Errorf("%s accepted no request of route %s: %v", s.receiver.Name, route, lastErr)
		}
	}
}

func TestLongPeerPortsSurviveBoundaryMessages(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	d, cluster, generator := startBoundaryCluster(t)
	validators, servers := cluster.ListNodes(deployment.RoleValidator), cluster.ListNodes(deployment.RoleServer)
	for _, receiver := range validators[1:] { // The ledger tolerates one faulty validator of four.
		connectPeer(t, generator, validators[0], receiver).sendPeerRequests(cluster, validatorPeerRequests, 1000)
	}
	for index, receiver := range servers {
		sender := connectPeer(t, generator, servers[(index+1)%len(servers)], receiver)
		sender.fetchClusterID()
		sender.ownerKey = cluster.OwnerKey
		sender.sendPeerRequests(cluster, serverPeerRequests, 100)
	}
	d.expectValue("demo/key", "value")
	d.runWithCode(0, "later", "put demo/later")
	d.waitForAudit("demo/later")
	testutil.RequireNoError(t, cluster.CheckExits())
}

func TestBoundaryMessagesCoverEveryRoute(t *testing.T) {
	routePattern, declaredRoutes := regexp.MustCompile(`[rR]oute\w* += "(/v\d/[^"]+)"`), map[string]bool{}
	for _, root := range []string{"../../internal", "../../protocol"} {
		testutil.RequireNoError(t, filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
				return err
			}
			source, err := os.ReadFile(path)
			for _, match := range routePattern.FindAllSubmatch(source, -1) {
				declaredRoutes[string(match[1])] = true
			}
			return err
		}))
	}
	if !declaredRoutes[protocol.RouteRead] {
		t.Fatalf("the source declares the routes %v; expected %s among them", declaredRoutes, protocol.RouteRead)
	}
	for route := range declaredRoutes {
		if requestTypes[route] == nil && serverPeerRequests[route] == nil && validatorPeerRequests[route] == nil {
			t.Errorf("no boundary message is generated for route %s", route)
		}
	}
}
