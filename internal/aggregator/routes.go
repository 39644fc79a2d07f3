package aggregator

import (
	"context"
	"encoding/json"
	"net/http"
	"time"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// StatusPath answers GET with a JSON Status.
const StatusPath = "/v1/status"

const (
	maxQueryBytes = 8 << 10
	// maxSigningCalls bounds the concurrent requests of routes that cost one signature.
	maxSigningCalls = 1024
	// Bounds on the concurrent requests of routes whose responses are large.
	maxPageCalls  = 32
	maxProofCalls = 4096
)

var (
	errStopped  = protocol.Errorf(protocol.CodeUnavailable, "this aggregator is stopping")
	errNoLedger = protocol.Errorf(protocol.CodeUnavailable, "this aggregator has not reached the ledger yet")

	emptyMessage = new(wire.Empty)
)

// encodedMessage is a message that is already encoded. It cannot be decoded.
type encodedMessage []byte

// Code implements wire.Message.
func (m *encodedMessage) Code(c *wire.Codec) { c.Fixed(*m) }

func (a *aggregator) registerRoutes() {
	server := a.node.PublicServer
	server.SetHintClassifier(a.intake.newViewHints().classifyHints)
	server.Handle(protocol.RouteAttest, maxAttestationBytes, a.refuseWithoutDiskSpace(a.intake.handleAttest))
	server.Handle(protocol.RouteAttestBatch, maxAttestationBatchBytes, a.refuseWithoutDiskSpace(a.intake.handleAttestBatch))
	server.Handle(api.RouteCosign, protocol.MaxMessageBytes, a.handleCosign)
	server.Handle(api.RouteStage, protocol.MaxMessageBytes, inbound.Blocking(a.handleStage))
	server.Handle(protocol.RouteView, maxUploadBytes, a.intake.newViewHandler())
	server.Handle(protocol.RouteReport, maxUploadBytes, a.intake.newReportHandler())
	server.Handle(protocol.RouteViolation, maxQueryBytes, handleWire(maxProofCalls, a.intake.handleViolation))
	server.Handle(protocol.RouteRetire, maxQueryBytes, handleWire(maxSigningCalls, a.handleRetire))
	server.Handle(protocol.RouteForce, maxQueryBytes, handleWire(maxForceCalls, a.handleForce))
	server.Handle(protocol.RouteVoidedDeletions, maxQueryBytes, handleWire(maxVoidedDeletionsCalls, a.handleVoidedDeletions))
	server.Handle(protocol.RouteBoundary, maxQueryBytes, handleWire(maxSigningCalls, a.handleBoundary))
	server.Handle(protocol.RouteEpoch, 0, a.handleEpoch)
	server.Handle(protocol.RouteReceipts, maxUploadBytes, handleWire(maxUploadCalls, a.intake.handleReceipts))
	server.Handle(protocol.RouteProgress, maxQueryBytes, handleWire(maxProgressWaiters, a.handleProgress))
	server.Handle(protocol.RouteBundleProof, maxQueryBytes, handleWire(maxBundleProofCalls, a.handleBundleProof))
	server.Handle(protocol.RouteLogProof, maxQueryBytes, handleWire(maxProofCalls, a.handleLogProof))
	a.registerLogRoutes()
	a.registerMemberRead()
	a.node.HandleSigned(a.identity, api.RouteCompareLog, maxQueryBytes, handleWire(maxPageCalls, a.compareLog))
	server.Handle(protocol.RouteDiskLow, 0, a.handleDiskLow)
	server.Handle(RouteGossip, maxGossipBytes, handleWire(maxBackgroundCalls, a.handleGossip))
	a.node.HandleSigned(a.identity, RouteSummary, maxQueryBytes, handleWire(maxBackgroundCalls, a.handleSummary))
	a.node.HandleSigned(a.identity, RouteFinalState, maxQueryBytes, handleWire(maxBackgroundCalls, a.handleFinalState))
	server.Mount(StatusPath, http.HandlerFunc(a.handleStatus))
}

// handleWire runs handle on at most maxCalls goroutines, with a decoded request.
// Registered nodes have as many again, which anonymous callers cannot take.
func handleWire[Request any, P wire.Pointer[Request]](maxCalls int, handle func(context.Context, P) (wire.Message, error)) inbound.Handler {
	slotsByClass := map[bool]chan struct{}{false: make(chan struct{}, maxCalls), true: make(chan struct{}, maxCalls)}
	return inbound.Blocking(func(ctx context.Context, encoded []byte) ([]byte, error) {
		slots := slotsByClass[inbound.IsFromRegisteredNode(ctx)]
		select {
		case slots <- struct{}{}:
			defer func() { <-slots }()
		default:
			return nil, protocol.Errorf(protocol.CodeOverloaded, "%d calls of this route are running; retry later", maxCalls)
		}
		return inbound.AnswerWire(ctx, encoded, handle)
	})
}

func (a *aggregator) callNode(ctx context.Context, endpoint protocol.Endpoint, route string, request, response wire.Message) error {
	client, err := a.node.Dial(endpoint)
	if err != nil {
		return err
	}
	return transport.CallWire(ctx, client, route, request, response)
}

func (a *aggregator) handleEpoch(call *inbound.Call) {
	if view := a.ledgerView.Load(); view == nil {
		call.Fail(errNoLedger)
	} else {
		call.Respond(wire.Encode(new(a.estimateBoundary(view))))
	}
}

// estimateBoundary assumes that no slot is missed, and that the next block is due no earlier than now.
func (a *aggregator) estimateBoundary(view *ledgerView) protocol.EpochResponse {
	genesis := a.node.Genesis
	epoch := genesis.Ledger.EpochAt(view.tipHeader.Height)
	laterBlockCount := genesis.Ledger.BoundaryHeight(epoch) - view.tipHeader.Height - 1
	untilNextBlock := min(max(0, time.Until(genesis.GetSlotStart(view.tipHeader.Slot+1))), genesis.Ledger.BlockInterval())
	return protocol.EpochResponse{
		Epoch:                 view.final.GetBoundaryEpoch(genesis.Ledger, view.tipHeader.Height, view.finalHeader.Height),
		MillisToBoundary:      uint64(untilNextBlock.Milliseconds()) + laterBlockCount*genesis.Ledger.BlockIntervalMillis,
		ConfigurationSequence: view.final.Progress.ConfigurationSequence,
	}
}

// Status is an aggregator's unproven report about itself and the audit.
type Status struct {
	audit.Status
	PublicKey  protocol.PublicKey `json:"public_key"`
	Log        protocol.Hash      `json:"log"`
	Replayed   protocol.TreeHead  `json:"replayed"`
	ReplayLag  uint64             `json:"replay_lag_entries"`
	IsDiskFull bool               `json:"disk_full,omitempty"`
	// IsDiskLow says that the node asks the servers to refuse puts.
	IsDiskLow bool `json:"disk_low,omitempty"`
	// CosignedSize is 0 during a Suspension.
	CosignedSize uint64           `json:"cosigned_size"`
	Suspension   audit.Suspension `json:"suspension,omitempty"`
	TipHeight    uint64           `json:"tip_height"`
	FinalHeight  uint64           `json:"final_height"`
	// Progress and ConvictionCount are final.
	Progress        protocol.Progress `json:"progress"`
	ConvictionCount uint64            `json:"convictions"`
	LastVerdict     *VerdictStatus    `json:"last_verdict,omitempty"`
	// Delay is what the first undecided epoch waits for at the tip.
	Delay *contract.Delay `json:"delay,omitempty"`
}

func (a *aggregator) getStatus() Status {
	log := a.log.Store.GetStatus()
	status := Status{Status: *a.status.Load(), PublicKey: a.node.Key.Public(), Log: a.identity.ID, Replayed: log.Head, LastVerdict: a.lastVerdict.Load()}
	status.IsDiskFull, status.IsDiskLow = a.log.isDiskFull.Load(), a.log.isDiskLow.Load()
	cosigning := a.cosigning.Load()
	status.CosignedSize, status.Suspension = cosigning.getCosignedSize(), cosigning.suspension
	knownSize := max(log.Head.Size, log.Proposal.Head.Size)
	if view := a.ledgerView.Load(); view != nil {
		status.TipHeight, status.FinalHeight, status.Delay = view.tipHeader.Height, view.finalHeader.Height, new(view.tip.GetDelay(view.tip.NextEpoch))
		status.Progress, status.ConvictionCount = view.final.Progress, view.final.ConvictionCount
		knownSize = max(knownSize, view.tip.LatestCommitment().Size)
	}
	status.ReplayLag = knownSize - log.Head.Size
	return status
}

func (a *aggregator) handleStatus(writer http.ResponseWriter, _ *http.Request) {
	writer.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(writer).Encode(a.getStatus()) // It fails only if the client has gone.
}
