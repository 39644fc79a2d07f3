package rpc

import (
	"time"

	"github.com/tallyrod/tallyrod/protocol"
)

// GetFinalityTimeout bounds an operator command's wait until a transaction is final or a write is saved.
func GetFinalityTimeout(genesis *protocol.Genesis) time.Duration {
	return max(time.Minute, 4*genesis.Ledger.EpochDuration())
}
