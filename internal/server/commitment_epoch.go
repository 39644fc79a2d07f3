package server

import (
	"slices"
	"sync"

	"github.com/tallyrod/tallyrod/protocol"
)

// relayedEpochs is what the aggregators' requests show of the ledger's epoch. A commitment
// for an epoch that has not begun could later hide an outage of the provider, so no single claim counts.
type relayedEpochs struct {
	mutex sync.Mutex
	// finalHeight is the greatest proven height, or 0.
	finalHeight uint64
	// claims has the greatest epoch that each member of group 0 has signed.
	claims map[protocol.PublicKey]uint64
}

// addRequest verifies request and records what it shows.
func (e *relayedEpochs) addRequest(genesis *protocol.Genesis, log *protocol.Log, configurations []protocol.LogConfiguration, request *protocol.CommitmentRequest) error {
	if !log.VerifyCommitmentRequest(genesis.ID(), request) {
		return protocol.Errorf(protocol.CodeInvalid, "epoch %d is not signed by aggregator %s", request.Epoch, request.Aggregator)
	}
	var finalHeight uint64
	if request.Final != nil {
		if err := request.Final.Verify(genesis, log.Cache); err != nil {
			return protocol.Errorf(protocol.CodeInvalid, "%v", err)
		}
		finalHeight = request.Final.Header.Height
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.finalHeight = max(e.finalHeight, finalHeight)
	for index := range configurations {
		if group, _, found := configurations[index].FindAggregator(request.Aggregator); found && group == 0 {
			if e.claims == nil {
				e.claims = map[protocol.PublicKey]uint64{}
			}
			e.claims[request.Aggregator] = max(e.claims[request.Aggregator], request.Epoch)
		}
	}
	return nil
}

// findEpoch returns the greatest epoch that a final block, or f+1 and at least 2 members of one group 0, have reached.
// The claims cover a pause of finality, and the block covers a lone or unknown aggregator.
func (e *relayedEpochs) findEpoch(parameters protocol.LedgerParameters, configurations []protocol.LogConfiguration) (epoch uint64, found bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	epoch, found = parameters.EpochAt(e.finalHeight), e.finalHeight > 0
	for index := range configurations {
		group := configurations[index].AggregatorGroups[0]
		var claims []uint64
		for _, member := range group {
			if claim, hasClaim := e.claims[member.PublicKey]; hasClaim {
				claims = append(claims, claim)
			}
		}
		if witnessCount := max(2, len(group)-group.Quorum()+1); len(claims) >= witnessCount {
			slices.Sort(claims)
			epoch, found = max(epoch, claims[len(claims)-witnessCount]), true
		}
	}
	return epoch, found
}

// selectCommitmentEpoch returns the epoch of this replica's tip, raised towards that of
// encodedRequest as far as the ledger has provably come. encodedRequest may be empty.
func (l *ledgerFollower) selectCommitmentEpoch(encodedRequest []byte) (epoch uint64, err error) {
	genesis, view, configurations := l.replica.node.Genesis, l.view.Load(), l.storedConfigurations
	if view != nil {
		epoch, configurations = genesis.Ledger.EpochAt(view.tipHeight), view.final.Configurations
	}
	if len(encodedRequest) > 0 {
		var request protocol.CommitmentRequest
		if err := protocol.DecodeRequest(encodedRequest, &request); err != nil {
			return 0, err
		}
		if view != nil && request.Epoch <= epoch {
			return epoch, nil
		}
		if err := l.relayedEpochs.addRequest(genesis, l.replica.log, configurations, &request); err != nil {
			return 0, err
		}
		if relayedEpoch, found := l.relayedEpochs.findEpoch(genesis.Ledger, configurations); found {
			return max(epoch, min(request.Epoch, relayedEpoch)), nil
		}
	}
	if view == nil {
		return 0, protocol.Errorf(protocol.CodeUnavailable, "this replica has not reached the ledger yet")
	}
	return epoch, nil
}
