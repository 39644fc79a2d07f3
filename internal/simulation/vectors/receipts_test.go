package vectors

import (
	"fmt"
	"maps"

	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
)

// newLog returns a log with a publisher's values and tombstone, and an owner's value.
func newLog() *protocoltest.Log {
	log := protocoltest.NewLog()
	log.Cache = protocol.NewSignatureCache(1024)
	log.Register("acme")
	log.AppendWrite(log.NewWrite("acme", "acme/key", []byte("value")))
	log.AppendWrite(log.NewWrite("acme", "acme/empty", []byte{}))
	log.AppendWrite(log.NewWrite("acme", "acme/revoked", nil))
	log.AppendWrite(log.NewWrite("owner", "root", []byte("owned")))
	return log
}

// takeViews appends viewCount ticks and returns their checkpoints.
func takeViews(log *protocoltest.Log, viewCount int, holdsPrefix bool) (views protocol.Views) {
	for range viewCount {
		views.Checkpoints = append(views.Checkpoints, log.AppendTick(protocol.Hash{}))
	}
	if holdsPrefix {
		views.Prefix = log.Prove(views.Checkpoints[0].Size).Hashes
	}
	return views
}

func describeViews(views protocol.Views) vector {
	return vector{"views": append([]protocol.Checkpoint{}, views.Checkpoints...), "prefix": append([]protocol.Hash{}, views.Prefix...)}
}

func verifyReadVector(name string, log *protocoltest.Log, views protocol.Views, alter func(*protocol.ReadResponse), queries ...protocol.KeyQuery) vector {
	salt, largestView := protocol.Hash{7}, protocol.Checkpoint{}
	if count := len(views.Checkpoints); count > 0 {
		largestView = views.Checkpoints[count-1]
	}
	request := &protocol.ReadRequest{Nonce: protocol.DeriveNonce(salt, largestView), Queries: queries, Views: views.List()}
	response := log.Read(request)
	if alter != nil {
		alter(response)
	}
	judged := verifyMessage(name, response, func(response *protocol.ReadResponse) error {
		_, err := log.VerifyRead(views, request, response)
		return err
	})
	if _, err := log.VerifyRead(views, request, response); err == nil {
		judged["observation"] = encode(new(response.Observe(request, 0)))
	}
	judged["salt"], judged["request"] = salt, encode(request)
	maps.Copy(judged, describeViews(views))
	return judged
}

func buildReadVectors() []vector {
	log, query, noViews := newLog(), protocol.KeyQuery{Key: "acme/key"}, protocol.Views{}
	forge := func(write *protocol.Write) *protocoltest.Log {
		branch := log.Fork()
		branch.AppendWrite(write)
		return branch
	}
	unsigned := log.NewWrite("acme", query.Key, []byte("forged"))
	unsigned.OperationID[0] ^= 1
	diverged := takeViews(forge(log.NewWrite("owner", "other", nil)), 1, true)
	vectors := []vector{
		verifyReadVector("first read", log, noViews, nil, query),
		verifyReadVector("three views and a held prefix", log, takeViews(log, 3, true), nil, protocol.KeyQuery{Key: "root"}),
		verifyReadVector("known version, empty value and tombstone", log, takeViews(log, 1, false), nil,
			protocol.KeyQuery{Key: "root", KnownVersion: 1}, protocol.KeyQuery{Key: "acme/empty"}, protocol.KeyQuery{Key: "acme/revoked"}),
		verifyReadVector("absent keys", log, noViews, nil, protocol.KeyQuery{Key: "a"}, protocol.KeyQuery{Key: "b"}, protocol.KeyQuery{Key: "c"}, protocol.KeyQuery{Key: "d"}),
		verifyReadVector("empty directory", protocoltest.NewLog(), noViews, nil, query),
		verifyReadVector("view on another branch", log, diverged, nil, query),
		verifyReadVector("view beyond the checkpoint", log, takeViews(log.Fork(), 3, false), nil, query),
		verifyReadVector("record with an invalid signature", forge(unsigned), noViews, nil, query),
		verifyReadVector("record by a stranger", forge(log.NewWrite("stranger", query.Key, nil)), noViews, nil, query),
		verifyReadVector("owner's key written by a publisher", forge(log.NewWrite("acme", "root", nil)), noViews, nil, protocol.KeyQuery{Key: "root"}),
		verifyReadVector("value for a known version", log, noViews, func(r *protocol.ReadResponse) { r.Results[0].Value = []byte("value") },
			protocol.KeyQuery{Key: query.Key, KnownVersion: 1}),
		verifyReadVector("record alone", log, noViews, nil, protocol.KeyQuery{Key: query.Key, KnownVersion: protocol.AnyVersion}),
		verifyReadVector("value for a record alone", log, noViews, func(r *protocol.ReadResponse) { r.Results[0].Value = []byte("value") },
			protocol.KeyQuery{Key: query.Key, KnownVersion: protocol.AnyVersion}),
	}
	shared := []protocol.KeyQuery{query, {Key: "a"}, {Key: "b"}, {Key: "root"}, {Key: "a"}}
	omitSharedNodes := func(r *protocol.ReadResponse) { r.OmitSharedNodes(&protocol.ReadRequest{Queries: shared}) }
	vectors = append(vectors, verifyReadVector("shared trie nodes", log, noViews, omitSharedNodes, shared...))
	for index, alter := range []func(*protocol.ReadResponse){
		func(r *protocol.ReadResponse) { r.Results[0].Endorsement = nil },
		func(r *protocol.ReadResponse) { r.Results[0].Value = nil },
		func(r *protocol.ReadResponse) { r.Results = nil },
		func(r *protocol.ReadResponse) {
			*r = *log.Read(&protocol.ReadRequest{Queries: []protocol.KeyQuery{query}})
		},
		func(r *protocol.ReadResponse) { r.Results[0].State = *log.ProveState("acme/empty") },
		func(r *protocol.ReadResponse) {
			state := &r.Results[0].State
			state.Neighbor = &protocol.TrieLeaf{KeyHash: protocol.HashKey(query.Key), RecordHash: state.Record.Hash()}
			state.Record, r.Results[0].Value = nil, nil
		},
	} {
		vectors = append(vectors, verifyReadVector(fmt.Sprint("altered response ", index), log, noViews, alter, query))
	}
	return vectors
}

func buildWriteVectors() (vectors []vector) {
	base := newLog()
	submitted := base.NewWrite("acme", "acme/key", []byte("new"))
	for _, held := range []struct {
		name  string
		write *protocol.Write
	}{
		{"receipt", submitted}, {"conflict", base.NewWrite("acme", "acme/key", nil)}, {"refusal", nil},
		{"holder of another key", base.NewWrite("acme", "acme/empty", nil)}, {"holder of another version", base.Records["acme/key"]},
	} {
		log := base.Fork()
		views := takeViews(log, 2, true)
		request := &protocol.WriteRequest{Writes: []protocol.WriteWithValue{{Write: *submitted, Value: []byte("new")}}, Views: views.List()}
		result, index := protocol.WriteResult{Refusal: &protocol.Refusal{Error: protocol.Error{Code: protocol.CodeForbidden, Message: "no"}}}, log.Size()
		if held.write != nil {
			result = protocol.WriteResult{Holder: &protocol.IndexedEntry{Index: index, Entry: log.AppendWrite(held.write)}}
		}
		response := &protocol.WriteResponse{Checkpoint: log.AppendTick(protocol.Hash{}), Results: []protocol.WriteResult{result}}
		response.Proof = must(request.Views.Prove(log.Size(), []uint64{index}, log.ReadNode))
		judged := verifyMessage(held.name, response, func(response *protocol.WriteResponse) error {
			_, err := log.VerifyWrite(views, request, response)
			return err
		})
		judged["request"] = encode(request)
		maps.Copy(judged, describeViews(views))
		vectors = append(vectors, judged)
	}
	return vectors
}

func buildAttestationVectors() (vectors []vector) {
	log, genesis, aggregatorKey := newLog(), protocoltest.NewGenesis(3), protocoltest.NewKey("aggregator0")
	for operationCount := range 4 {
		clientKey, operations := protocoltest.NewKey(fmt.Sprint("client", operationCount)), []protocol.Bytes{}
		attestation := &protocol.Attestation{Log: log.ID, RejectedCount: 300, Views: takeViews(log, 2, false).Checkpoints}
		var frontier protocol.Frontier
		for version := range uint64(operationCount) {
			operation := &protocol.Operation{IsWrite: version == 1, Key: "acme/key", Version: version, Head: attestation.Views[0].TreeHead, Salt: protocol.Hash{9}}
			operations = append(operations, encode(operation))
			frontier.Append(operation.LeafHash())
		}
		attestation.Operations = frontier.Head()
		attestation.Sign(clientKey)

		statuses := []protocol.ViewStatus{protocol.ViewMatched, protocol.ViewConflicting, protocol.ViewUnknown}[:operationCount]
		acknowledgment := &protocol.Acknowledgment{Epoch: 200, Statuses: statuses}
		tree := protocol.NewBatchTree([]protocol.Hash{{1}, protocol.HashAcknowledgmentLeaf(attestation.Hash(), statuses), {2}})
		tree.ExtendPath(&acknowledgment.Path, 1)
		acknowledgment.Signature = aggregatorKey.Sign(log.AcknowledgmentStatement(acknowledgment.Epoch, tree.Root()))
		judged := verifyMessage(fmt.Sprint(operationCount, " operations and statuses"), acknowledgment, func(acknowledgment *protocol.Acknowledgment) error {
			return log.VerifyAcknowledgment(aggregatorKey.Public(), attestation, acknowledgment)
		})
		maps.Copy(judged, vector{
			"seed": protocol.Hash(clientKey.Seed()), "operations": operations, "attestation": encode(attestation), "hash": attestation.Hash(),
			"aggregatorKey": aggregatorKey.Public(), "groupIndexOfThree": genesis.Log.SelectGroup(clientKey.Public()),
			"transaction": protocol.Bytes(protocol.Transaction{DirectAttestation: attestation}.Seal(protocol.Hash{1}, log.ID, clientKey)),
		})
		vectors = append(vectors, judged)
	}
	return vectors
}

// buildPaddedReadVectors has reads at an even and an odd log size whose proofs have needless cuts.
func buildPaddedReadVectors() (vectors []vector) {
	log, request := newLog(), &protocol.ReadRequest{Queries: []protocol.KeyQuery{{Key: "root"}}}
	padding := takeViews(log, 2*protocol.MaxTreeHeight, false).List().Sizes
	for range 2 {
		response := log.Read(request)
		response.Proof = log.Prove(log.Size(), append(padding, log.Size()-1-log.Size()%2)...)
		must(log.VerifyRead(protocol.Views{}, request, response))
		vectors = append(vectors, vector{"request": encode(request), "response": encode(response), "observation": encode(new(response.Observe(request, 0)))})
	}
	return vectors
}
