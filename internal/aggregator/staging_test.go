package aggregator

import (
	"testing"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/internal/platform/node"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

func TestOnlyTheServerMayStageAValue(t *testing.T) {
	genesis, identity := protocoltest.NewGenesis(1), protocoltest.NewLog().Log
	store, err := directory.Open(directory.Options{Path: t.TempDir(), Log: identity})
	testutil.RequireNoError(t, err)
	defer func() { testutil.RequireNoError(t, store.Close()) }()
	a := &aggregator{identity: identity, ledgerID: genesis.ID(), log: &replayedLog{Store: store}, node: &node.Node{Key: protocoltest.NewKey("aggregator0")}}
	request := api.StageRequest{StagingTerms: api.StagingTerms{ValueBytes: 40_000, ExpiryIndex: 100}}
	request.Value = make([]byte, request.ValueBytes)
	request.Write = protocol.Write{Key: "key", Version: 1, ValueHash: protocol.HashBytes(request.Value)}
	identity.SignWrite(&request.Write, protocoltest.NewKey("owner"))
	sendRequest := func(signerName string) ([]byte, error) {
		request.ServerSignature = protocoltest.NewKey(signerName).Sign(request.MakeServerStatement(a.ledgerID, identity))
		return a.handleStage(t.Context(), wire.Encode(&request))
	}
	if _, err := sendRequest("owner"); !protocol.HasCode(err, protocol.CodeForbidden) || store.GetStagedBytes() > 0 {
		t.Errorf("another signer's request stages %d bytes and has error %v", store.GetStagedBytes(), err)
	}
	var response api.StageResponse
	encoded, err := sendRequest("server")
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, wire.Decode(encoded, &response))
	cosigners := protocol.NewCosigners(a.ledgerID, identity, &genesis.Log)
	testutil.RequireNoError(t, request.VerifySignature(cosigners, &request.Write, api.AvailabilitySignature{Signature: response.Signature}))
}
