package consensus

import (
	"testing"

	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/internal/simulation/formattest"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestFormatsMatchTheirFixture(t *testing.T) {
	formattest.CompareWithFixture(t, map[string]any{
		"block": formattest.NewSample[Block](), "final": formattest.NewSample[storedFinal](), "vote": formattest.NewSample[storedVote](), "record": formattest.NewSample[api.Record](), "label": formattest.NewSample[protocol.RecordRequest](),
		"transactions hash": new(hashTransactions([][]byte{{1}, {2}})),
		"block key":         []byte(getBlockKey(&chainBlock{Block: formattest.NewSample[Block](), hash: protocol.Hash{1}})),
		"node key":          []byte(getRecordHashKey(protocol.NodeID{Level: 1, Index: 2})), "record key": []byte(getRecordKey(1)),
		"other keys": []string{finalKey, labelPrefix, voteKey},
	})
	formattest.RequireLeadingVersion(t, new(Message))
	_, err := (&Core{config: Config{Storage: MemoryStorage{finalKey: {2}}}}).read(finalKey, new(storedFinal))
	formattest.RequireVersionError(t, err)
}
