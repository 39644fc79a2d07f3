package ledgerfault

import (
	"context"

	"github.com/tallyrod/tallyrod/internal/ledger"
	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/internal/ledger/consensus"
	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/internal/platform/node"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// routeFault is a control route: Fault, validatorStatus. The zero Fault changes nothing.
const routeFault = "/control/ledger/fault"

type validatorStatus struct {
	api.Status
	IsForking bool
	// PendingTransactions is the mempool, while a fork has HoldsLastBlock set.
	PendingTransactions [][]byte
}

// WrapValidator is a ledger.WrapCore that lets the control key inject faults.
func WrapValidator(shell *node.Node, wrapped *consensus.Core, runStep func(func()) bool) ledger.Inputs {
	core := NewCore(shell.Genesis, wrapped)
	shell.HandleControl(routeFault, inbound.BlockingCBOR(func(_ context.Context, fault Fault) (result validatorStatus, _ error) {
		isRunning := runStep(func() {
			core.InjectFault(fault)
			result = validatorStatus{Status: *core.GetStatus(api.StatusRequest{FromHeight: new(uint64(wire.MaxUint))}), IsForking: core.IsForking()}
			if result.IsForking && core.fork.HoldsLastBlock {
				result.PendingTransactions = core.ListPendingTransactions()
			}
		})
		if !isRunning {
			return result, protocol.Errorf(protocol.CodeUnavailable, "the validator is stopping")
		}
		if fault != (Fault{}) {
			shell.Logger.Warn("ledger fault injected", "fault", fault)
		}
		return result, nil
	}))
	return core
}
