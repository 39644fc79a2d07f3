package client_test

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// mockCluster serves the public routes of every role on loopback ports. Its
// audit advances only when a test says so, and any node can be made to misbehave.
type mockCluster struct {
	// getAddress returns the listen address of the next node.
	getAddress func() string

	genesis                          *protocol.Genesis
	servers, aggregators, validators []*mockNode
	stop                             func()

	mutex sync.Mutex
	nodes []*mockNode
	confirmationBehavior
	// log is the one that the aggregators hold.
	log   *protocoltest.Log
	state *contract.State
	// records are the final ledger records.
	records          []protocol.Record
	progressIndex    int
	millisToBoundary uint64
	// commitsAtOnce makes every progress request save and audit the whole log.
	commitsAtOnce bool
	direct        []*protocol.Attestation
	// readNonces has one element for each read, however many servers it was sent to.
	readNonces map[protocol.Hash]bool
}

// interceptor replaces the handling of a call; answer is the honest handler.
type interceptor func(ctx context.Context, route string, answer func() ([]byte, error)) ([]byte, error)

// mockNode is guarded by the cluster's mutex.
type mockNode struct {
	endpoint  protocol.Endpoint
	key       *protocol.PrivateKey
	server    *inbound.Server
	intercept interceptor
	// log, if set, is served instead of the cluster's.
	log                          *protocoltest.Log
	callCounts                   map[string]int
	epoch, configurationSequence uint64
	attestations                 []*protocol.Attestation
	uploads                      []protocol.Observation
	// keyState, if set, answers each protocol.ForceRequest. forcedOperationID is that of the latest offer.
	keyState          *protocol.KeyState
	forcedOperationID protocol.OperationID
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// startMockCluster starts 3 servers, 4 aggregators and 4 validators, with publisher "alice" registered.
func startMockCluster(getAddress func() string) *mockCluster {
	m := &mockCluster{getAddress: getAddress, genesis: protocoltest.NewGenesis(1), log: protocoltest.NewLog(), millisToBoundary: 20_000, readNonces: map[protocol.Hash]bool{}}
	m.stop = func() {
		for _, node := range m.nodes {
			node.server.Close()
		}
	}
	m.genesis.Log.Servers = m.genesis.Log.Servers[:3]
	m.servers = m.startNodes("server", m.genesis.Log.Servers)
	m.aggregators = m.startNodes("aggregator", m.genesis.Log.AggregatorGroups[0])
	m.validators = m.startNodes("validator", m.genesis.Validators)
	m.change(func() {
		m.state = must(contract.DecodeState(contract.New(m.genesis, nil).GetGenesisState().Encode()))
		m.log.Register("alice")
		m.log.AppendTick(protocol.Hash{})
		m.publishProgress(func(*protocol.Progress) {})
	})
	return m
}

// startNodes starts a node for each endpoint and fills the endpoint in.
func (m *mockCluster) startNodes(role string, endpoints []protocol.Endpoint) (nodes []*mockNode) {
	for index := range endpoints {
		node := &mockNode{key: protocoltest.NewKey(fmt.Sprint(role, index)), callCounts: map[string]int{}}
		node.server = must(inbound.Listen(m.getAddress(), inbound.ServerOptions{}))
		node.endpoint = protocol.Endpoint{URL: node.server.Endpoint().URL, PublicKey: node.key.Public()}
		endpoints[index], nodes = node.endpoint, append(nodes, node)
		m.change(func() { m.nodes = append(m.nodes, node) })
		handlers := m.listHandlers(node)
		maps.Copy(handlers, m.listConfirmationHandlers(node))
		for path, route := range receiptRoutes {
			handlers[path] = handlers[route]
		}
		for path, handle := range handlers {
			route := cmp.Or(receiptRoutes[path], path)
			node.server.Handle(path, protocol.MaxMessageBytes, inbound.Blocking(func(ctx context.Context, request []byte) (response []byte, err error) {
				defer func() {
					if err == nil && route != path {
						response = m.attachConfirmation(node, response)
					}
				}()
				m.mutex.Lock()
				node.callCounts[route]++
				intercept := node.intercept
				m.mutex.Unlock()
				answer := func() ([]byte, error) {
					m.mutex.Lock()
					defer m.mutex.Unlock()
					return handle(request)
				}
				if intercept == nil {
					return answer()
				}
				return intercept(ctx, route, answer)
			}))
		}
		go func() { _ = node.server.Serve(context.Background()) }()
	}
	return nodes
}

type mockHandler func(request []byte) ([]byte, error)

func handleMessage[T any, P wire.Pointer[T]](handle func(*T) (wire.Message, error)) mockHandler {
	return func(encoded []byte) ([]byte, error) {
		request := new(T)
		if err := wire.Decode(encoded, P(request)); err != nil {
			return nil, protocol.Errorf(protocol.CodeInvalid, "%v", err)
		}
		response, err := handle(request)
		if err != nil || response == nil {
			return nil, err
		}
		return wire.Encode(response), nil
	}
}

func (m *mockCluster) listHandlers(node *mockNode) map[string]mockHandler {
	getLog := func() *protocoltest.Log { return m.getLog(node) }
	return map[string]mockHandler{
		protocol.RouteRead: handleMessage(func(request *protocol.ReadRequest) (wire.Message, error) {
			m.readNonces[request.Nonce] = true
			return answerRead(getLog(), request), nil
		}),
		protocol.RouteWrite: handleMessage(func(request *protocol.WriteRequest) (wire.Message, error) {
			if string(request.Writes[0].Value) == valueWithoutSpace {
				return nil, protocol.Errorf(protocol.CodeNoSpace, "no space")
			}
			return applyWrites(getLog(), request), nil
		}),
		protocol.RouteHolder: handleMessage(func(request *protocol.HolderRequest) (wire.Message, error) {
			if holder := findHolder(getLog(), request.Key, request.Version); holder != nil {
				return holder, nil
			}
			return nil, protocol.Errorf(protocol.CodeNotFound, "no such write")
		}),
		protocol.RouteProof: handleMessage(func(request *protocol.ProofRequest) (wire.Message, error) {
			log, size := getLog(), request.Size
			if size == 0 || size > log.Size() {
				size = log.Size()
			}
			return &protocol.ProofResponse{Checkpoint: log.Checkpoint(), Proof: log.Prove(size, request.Positions...)}, nil
		}),
		protocol.RouteLogProof: handleMessage(func(request *protocol.LogProofRequest) (wire.Message, error) {
			return &protocol.ProofResponse{Checkpoint: m.log.Checkpoint(), Proof: m.log.Prove(request.Size, request.Positions...)}, nil
		}),
		protocol.RouteAttest: handleMessage(func(attestation *protocol.Attestation) (wire.Message, error) {
			return node.acknowledge(getLog(), attestation)
		}),
		protocol.RouteReceipts: handleMessage(func(upload *protocol.ReceiptUpload) (wire.Message, error) {
			node.uploads = append(node.uploads, upload.Observations...)
			return nil, nil
		}),
		protocol.RouteEpoch: func([]byte) ([]byte, error) {
			return wire.Encode(&protocol.EpochResponse{Epoch: node.epoch, MillisToBoundary: m.millisToBoundary}), nil
		},
		protocol.RouteProgress: handleMessage(func(*protocol.ProgressRequest) (wire.Message, error) {
			if m.commitsAtOnce {
				m.commit(true)
			}
			return &protocol.ProgressResponse{Record: *m.proveRecord(m.progressIndex)}, nil
		}),
		protocol.RouteBundleProof: handleMessage(func(request *protocol.BundleProofRequest) (wire.Message, error) { return m.proveBundle(node, request) }),
		protocol.RouteSubmit: func(encoded []byte) ([]byte, error) {
			transaction, err := protocol.OpenTransaction(encoded, m.genesis.ID(), nil)
			if err == nil {
				m.direct = append(m.direct, transaction.DirectAttestation)
			}
			return nil, err
		},
		// The block at height 0 needs no finality proof.
		api.RouteHeads: func([]byte) ([]byte, error) {
			headers := []protocol.Header{{Parent: m.genesis.ID(), StateRoot: protocol.HashBytes(m.state.Encode())}}
			return wire.Encode(&api.Heads{Tips: headers, Finals: headers}), nil
		},
		api.RouteState: func([]byte) ([]byte, error) { return m.state.Encode(), nil },
		api.RouteFinal: func([]byte) ([]byte, error) {
			proof := protocoltest.ProveFinality(m.genesis, protocol.Header{Height: 1, StateRoot: protocol.HashBytes(m.state.Encode())})
			return wire.Encode(&api.FinalState{Proof: proof, State: m.state.Encode()}), nil
		},
	}
}

func findHolder(log *protocoltest.Log, key string, version uint64) *protocol.IndexedEntry {
	for index, encoded := range log.Entries {
		var entry protocol.Entry
		if wire.Decode(encoded, &entry) == nil && entry.Write != nil && entry.Write.Key == key && entry.Write.Version == version {
			return &protocol.IndexedEntry{Index: uint64(index), Entry: entry}
		}
	}
	return nil
}

// answerRead endorses each record with the registration that it was written under.
func answerRead(log *protocoltest.Log, request *protocol.ReadRequest) *protocol.ReadResponse {
	response := log.Read(request)
	for _, result := range response.Results {
		if result.Endorsement != nil {
			registrationKey, _ := protocol.GetRegistrationKey(result.State.Record.Key)
			if holder := findHolder(log, registrationKey, result.State.Record.RegistrationVersion); holder != nil {
				*result.Endorsement = protocol.Endorsement{OperationID: holder.Entry.Write.OperationID, Signature: holder.Entry.Write.Signature}
			}
		}
	}
	return response
}

// valueWithoutSpace is the value that the servers refuse with CodeNoSpace.
const valueWithoutSpace = "value without space"

func applyWrites(log *protocoltest.Log, request *protocol.WriteRequest) *protocol.WriteResponse {
	response, indexes := new(protocol.WriteResponse), []uint64{}
	for _, submitted := range request.Writes {
		write := &submitted.Write
		registrationKey, _ := protocol.GetRegistrationKey(write.Key)
		err := log.CheckWrite(write, log.Records[write.Key].GetVersion(), log.Records[write.Key].Hash(), log.Records[registrationKey])
		if err == nil {
			err = submitted.CheckValue()
		}
		if err == nil {
			log.Values[write.ValueHash] = submitted.Value
			log.AppendWrite(write)
		}
		result := protocol.WriteResult{Holder: findHolder(log, write.Key, write.Version)}
		if result.Holder == nil {
			result.Refusal = &protocol.Refusal{Error: protocol.Error{Code: protocol.CodeForbidden, Message: err.Error()}}
		} else {
			indexes = append(indexes, result.Holder.Index)
		}
		response.Results = append(response.Results, result)
	}
	response.Checkpoint = log.AppendTick(protocol.Hash{})
	response.Proof = must(request.Views.Prove(log.Size(), indexes, log.ReadNode))
	return response
}

func (n *mockNode) acknowledge(log *protocoltest.Log, attestation *protocol.Attestation) (wire.Message, error) {
	if attestation.Log != log.ID || !attestation.Client.Verify(attestation.Statement(), attestation.Signature) {
		return nil, protocol.Errorf(protocol.CodeInvalid, "attestation has another log or an invalid signature")
	}
	n.attestations = append(n.attestations, attestation)
	acknowledgment := &protocol.Acknowledgment{Epoch: n.epoch, RequestsReceipts: true, ConfigurationSequence: n.configurationSequence}
	for _, view := range attestation.Views {
		acknowledgment.Statuses = append(acknowledgment.Statuses, compareView(log, view.TreeHead))
	}
	acknowledgment.Signature = n.key.Sign(log.AcknowledgmentStatement(n.epoch, protocol.HashAcknowledgmentLeaf(attestation.Hash(), acknowledgment.Statuses)))
	return acknowledgment, nil
}

func (m *mockCluster) proveRecord(index int) *protocol.RecordProof {
	return protocoltest.ProveRecords(m.genesis, m.records...)[index]
}

// proveBundle answers with a verdict that lists one bundle: all that node has acknowledged.
func (m *mockCluster) proveBundle(node *mockNode, request *protocol.BundleProofRequest) (wire.Message, error) {
	index := slices.IndexFunc(node.attestations, func(a *protocol.Attestation) bool { return a.Hash() == request.AttestationHash })
	if index < 0 {
		return nil, protocol.Errorf(protocol.CodeNotFound, "no such attestation")
	}
	tree, frontier := protocol.PartialTree{}, protocol.Frontier{}
	for _, attestation := range node.attestations {
		tree.AddLeaves(frontier.Size, attestation.Hash())
		frontier.Append(attestation.Hash())
	}
	bundle := protocol.PostedBundle{Aggregator: node.endpoint.PublicKey, BundleSummary: protocol.BundleSummary{Attestations: frontier.Head()}}
	m.records = append(m.records, protocol.Record{Log: m.log.ID, Verdict: &protocol.Verdict{Outcome: protocol.Consistent, Audited: m.log.Checkpoint().TreeHead, Bundles: []protocol.PostedBundle{bundle}}})
	proof := must(protocol.ProveRanges(protocol.NormalizeCuts(frontier.Size, uint64(index), uint64(index+1)), tree.ReadNode))
	return &protocol.BundleProof{Index: uint64(index), Proof: proof, Verdict: *m.proveRecord(len(m.records) - 1)}, nil
}

// change calls edit with the mutex held.
func (m *mockCluster) change(edit func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	edit()
}

func (m *mockCluster) publishProgress(edit func(*protocol.Progress)) {
	audit := m.state.FindLog(m.log.ID)
	edit(&audit.Progress)
	m.progressIndex, m.records = len(m.records), append(m.records, protocol.Record{Log: audit.ID, Progress: new(audit.Progress)})
}

// commit saves the whole log, and may cover it with a consistent epoch. The caller holds the mutex.
func (m *mockCluster) commit(isAudited bool) {
	m.publishProgress(func(progress *protocol.Progress) {
		if progress.Saved = m.log.Checkpoint().TreeHead; isAudited {
			progress.ConsistentSize = progress.Saved.Size
			progress.DecidedEpochs++
		}
	})
}

func (m *mockCluster) intercept(intercept interceptor, nodes ...*mockNode) {
	m.change(func() {
		for _, node := range nodes {
			node.intercept = intercept
		}
	})
}

func (m *mockCluster) countCalls(route string, nodes ...*mockNode) (callCount int) {
	m.change(func() {
		for _, node := range nodes {
			callCount += node.callCounts[route]
		}
	})
	return callCount
}

// countReads returns the number of distinct reads that servers have answered. A hedged copy can arrive at any later time.
func (m *mockCluster) countReads() (readCount int) {
	m.change(func() { readCount = len(m.readNonces) })
	return readCount
}

// listAttestations returns the distinct attestations that nodes have acknowledged.
func (m *mockCluster) listAttestations(nodes ...*mockNode) (attestations []*protocol.Attestation) {
	m.change(func() {
		for _, node := range nodes {
			for _, attestation := range node.attestations {
				if !slices.ContainsFunc(attestations, func(a *protocol.Attestation) bool { return a.Hash() == attestation.Hash() }) {
					attestations = append(attestations, attestation)
				}
			}
		}
	})
	return attestations
}

// startFork returns a server that serves a copy of the log from now on.
func (m *mockCluster) startFork() *mockNode {
	node := m.startNodes("fork", make([]protocol.Endpoint, 1))[0]
	m.change(func() { node.log = m.log.Fork() })
	return node
}

func (m *mockCluster) appendWrite(signer, key, value string) {
	m.change(func() {
		m.log.AppendWrite(m.log.NewWrite(signer, key, []byte(value)))
		m.log.AppendTick(protocol.Hash{})
	})
}

func failWith(code protocol.ErrorCode) interceptor {
	return func(context.Context, string, func() ([]byte, error)) ([]byte, error) {
		return nil, protocol.Errorf(code, "injected failure")
	}
}

// stallCall is a paused node.
func stallCall(ctx context.Context, _ string, _ func() ([]byte, error)) ([]byte, error) {
	select {
	case <-ctx.Done():
	case <-time.After(time.Minute):
	}
	return nil, context.Canceled
}

// onRoute applies intercept to one route only.
func onRoute(selected string, intercept interceptor) interceptor {
	return func(ctx context.Context, route string, answer func() ([]byte, error)) ([]byte, error) {
		if route != selected {
			return answer()
		}
		return intercept(ctx, route, answer)
	}
}

// editResponse changes the honest responses of route.
func editResponse[T any, P wire.Pointer[T]](route string, edit func(*T)) interceptor {
	return onRoute(route, func(_ context.Context, _ string, answer func() ([]byte, error)) ([]byte, error) {
		encoded, err := answer()
		response := new(T)
		if err != nil || wire.Decode(encoded, P(response)) != nil {
			return encoded, err
		}
		edit(response)
		return wire.Encode(P(response)), nil
	})
}
