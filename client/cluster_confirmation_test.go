package client_test

import (
	"slices"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// confirmationBehavior selects what a mockCluster's nodes do. By default the servers confirm the aggregators' log, and nothing else is answered.
type confirmationBehavior struct {
	withholdsConfirmations, answersViews, relays, relaysStatus, isUnverified bool
	// editConfirmation, if set, changes the confirmation of each response.
	editConfirmation func(*protocol.Confirmation)
	// findMemberRecord, if set, lets the aggregators answer reads of one key.
	findMemberRecord func(*protocol.MemberReadRequest) protocol.MemberRecord
}

// receiptRoutes maps each route with a confirmation to the one under which the mock counts and intercepts its receipt.
var receiptRoutes = map[string]string{protocol.RouteConfirmedRead: protocol.RouteRead, protocol.RouteConfirmedWrite: protocol.RouteWrite}

var errMockRefusal = protocol.Errorf(protocol.CodeForbidden, "the mock is set to refuse this route")

func (m *mockCluster) getLog(node *mockNode) *protocoltest.Log {
	if node.log != nil {
		return node.log
	}
	return m.log
}

// findCosigners returns the first group of the latest log, and its nodes.
func (m *mockCluster) findCosigners() (cosigners *protocol.Cosigners, members []*mockNode) {
	configuration := &m.state.LatestLog().Configurations[0]
	cosigners = protocol.NewCosigners(m.genesis.ID(), protocol.NewLog(configuration.Descriptor, nil), configuration)
	for _, endpoint := range cosigners.Group {
		members = append(members, m.nodes[slices.IndexFunc(m.nodes, func(node *mockNode) bool { return node.endpoint == endpoint })])
	}
	return cosigners, members
}

func compareView(log *protocoltest.Log, view protocol.TreeHead) protocol.ViewStatus {
	if view.Size > log.Size() {
		return protocol.ViewUnknown
	}
	if prefix := (protocol.Frontier{Size: view.Size, Hashes: log.Prove(view.Size).Hashes}); prefix.Head() != view {
		return protocol.ViewConflicting
	}
	return protocol.ViewMatched
}

// confirmView returns the cosignatures on view that node holds, or nil: a server has a quorum's, and an aggregator its own.
func (m *mockCluster) confirmView(node *mockNode, view protocol.TreeHead) *protocol.DetachedConfirmation {
	cosigners, members := m.findCosigners()
	isServer, audit := !slices.Contains(members, node), m.state.LatestLog()
	var cosignatures []protocol.Cosignature
	for index, member := range members {
		if (isServer || member == node) && compareView(m.getLog(member), view) == protocol.ViewMatched && len(cosignatures) < cosigners.Group.Quorum() {
			cosignatures = append(cosignatures, cosigners.Cosign(view, index, member.key))
		}
	}
	if len(cosignatures) == 0 || audit.Retired || audit.Progress.Convicted || (isServer && m.withholdsConfirmations) {
		return nil
	}
	return must(protocol.NewDetachedConfirmation(view.Size, cosignatures, m.getLog(members[cosignatures[0].Member]).ReadNode))
}

// attachConfirmation turns an encoded receipt, which starts with its checkpoint, into a ConfirmedResponse. It takes the mutex.
func (m *mockCluster) attachConfirmation(node *mockNode, receipt []byte) []byte {
	var checkpoint protocol.Checkpoint
	_ = wire.Decode(receipt, &checkpoint) // the rest of the receipt is left over
	var confirmation *protocol.Confirmation
	m.change(func() {
		if checkpoint.Size == 0 {
			return
		}
		if detached := m.confirmView(node, checkpoint.TreeHead); detached != nil {
			if confirmation = &detached.Confirmation; m.editConfirmation != nil {
				m.editConfirmation(confirmation)
			}
		}
	})
	return wire.Append(receipt, protocol.Layout(func(c *wire.Codec) { wire.Optional(c, &confirmation) }))
}

func (m *mockCluster) getLogStatus() protocol.LogStatus {
	audit := m.state.LatestLog()
	return protocol.LogStatus{
		Configurations: audit.Configurations, DecidedEpochs: audit.Progress.DecidedEpochs,
		Unverified: m.isUnverified, Retired: audit.Retired, Convicted: audit.Progress.Convicted,
	}
}

func (m *mockCluster) listConfirmationHandlers(node *mockNode) map[string]mockHandler {
	return map[string]mockHandler{
		protocol.RouteConfirmation: handleMessage(func(view *protocol.TreeHead) (wire.Message, error) {
			if confirmation := m.confirmView(node, *view); confirmation != nil {
				return confirmation, nil
			}
			return nil, protocol.Errorf(protocol.CodeUnavailable, "no cosigning quorum")
		}),
		protocol.RouteReport: handleMessage(func(report *protocol.ViewReport) (wire.Message, error) {
			cosigners, members := m.findCosigners()
			if !m.answersViews || !slices.Contains(members, node) {
				return nil, errMockRefusal
			}
			answer := new(protocol.ReportAnswer)
			for index, member := range members {
				// A member with an interceptor stands for one that its peers cannot reach.
				if member != node && (!report.NeedsForwarding || member.intercept != nil) {
					continue
				}
				status := compareView(m.getLog(member), report.View.TreeHead)
				if status != protocol.ViewMatched {
					member.uploads = append(member.uploads, must(audit.DecodeReportedReceipts(report)).Observations...)
				}
				acknowledgment := cosigners.AcknowledgeReport(report, index, status, true, member.key)
				acknowledgment.Confirmation = m.confirmView(member, report.View.TreeHead)
				answer.Acknowledgments = append(answer.Acknowledgments, acknowledgment)
			}
			return answer, nil
		}),
		protocol.RouteMemberRead: handleMessage(func(request *protocol.MemberReadRequest) (wire.Message, error) {
			if m.findMemberRecord == nil {
				return nil, protocol.Errorf(protocol.CodeNotFound, "the node answers no read without the provider")
			}
			record := m.findMemberRecord(request)
			if uint64(len(record.Value)) > request.MaxValueBytes {
				record.Value = nil
			}
			cosigners, _ := m.findCosigners()
			claims := []protocol.RecordClaim{{Kind: protocol.ClaimCurrent, RecordHash: record.Record.Hash()}}
			return &protocol.MemberReadResponse{Claims: claims, Signature: cosigners.SignMemberRead(request, claims, node.key), Records: []protocol.MemberRecord{record}}, nil
		}),
		protocol.RouteForce: handleMessage(func(request *protocol.ForceRequest) (wire.Message, error) {
			if node.keyState == nil {
				return nil, protocol.Errorf(protocol.CodeNotFound, "the node enforces no deletion")
			}
			if request.Deletion != nil {
				node.forcedOperationID = request.Deletion.OperationID
			}
			response := &protocol.ForceResponse{KeyState: *node.keyState, IsAcknowledged: request.Deletion != nil}
			cosigners, _ := m.findCosigners()
			cosigners.SignForceResponse(request, response, node.key)
			return response, nil
		}),
		protocol.RouteRelayViolation: handleMessage(func(view *protocol.Checkpoint) (wire.Message, error) {
			if !m.relays || !m.state.LatestLog().Progress.Convicted {
				return nil, errMockRefusal
			}
			relayed := new(protocol.ViolationNotices)
			cosigners, members := m.findCosigners()
			for index, member := range members {
				if compareView(m.getLog(member), view.TreeHead) == protocol.ViewMatched {
					relayed.Notices = append(relayed.Notices, cosigners.SignViolationNotice(view.TreeHead, index, member.key))
				}
			}
			return relayed, nil
		}),
		protocol.RouteLogStatus: func([]byte) ([]byte, error) {
			return wire.Encode(protocoltest.ProveLogStatus(m.genesis, m.getLogStatus())), nil
		},
		protocol.RouteRelayStatus: handleMessage(func(request *protocol.StatusRequest) (wire.Message, error) {
			if !m.relaysStatus {
				return nil, errMockRefusal
			}
			return protocoltest.SignFreshStatus(m.genesis, m.getLogStatus(), *request), nil
		}),
		protocol.RouteRelayAttest: handleMessage(func(attestation *protocol.Attestation) (wire.Message, error) {
			if !m.relays {
				return nil, errMockRefusal
			}
			relayed := new(protocol.RelayedAcknowledgments)
			cosigners, members := m.findCosigners()
			for index, member := range members {
				acknowledgment := must(member.acknowledge(m.getLog(member), attestation)).(*protocol.Acknowledgment)
				leaf := protocol.HashAcknowledgmentLeaf(attestation.Hash(), acknowledgment.Statuses)
				acknowledgment.Signature = member.key.Sign(cosigners.Log.RelayedAcknowledgmentStatement(cosigners.Ledger, member.configurationSequence, member.epoch, leaf))
				relayed.Acknowledgments = append(relayed.Acknowledgments, protocol.RelayedAcknowledgment{Member: uint64(index), Acknowledgment: *acknowledgment})
			}
			return relayed, nil
		}),
		protocol.RouteRelayBoundary: handleMessage(func(nonce *protocol.Hash) (wire.Message, error) {
			if !m.relays {
				return nil, errMockRefusal
			}
			relayed := new(protocol.RelayedBoundaries)
			cosigners, members := m.findCosigners()
			for index, member := range members {
				boundary := protocol.EpochResponse{Epoch: member.epoch, MillisToBoundary: m.millisToBoundary}
				relayed.Boundaries = append(relayed.Boundaries, cosigners.SignBoundary(protocol.HashBoundaryLeaf(*nonce), boundary, index, member.key))
			}
			return relayed, nil
		}),
	}
}
