package cheat

import (
	"context"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

func (l *lyingAggregator) getCosigners() *protocol.Cosigners {
	return protocol.NewCosigners(l.ledgerID, l.provider.log, &l.genesis.Log)
}

// answerCosign cosigns the streamed head without a replay, or a head that is on no log, or nothing.
func (l *lyingAggregator) answerCosign(_ context.Context, request *api.CosignRequest) (wire.Message, error) {
	const cosignStreamedHead, cosignNothing, lieCount = 0, 1, 3
	lie := l.selectLie(lieCount)
	if request.Page == nil || lie == cosignNothing {
		return new(api.CosignResponse), nil
	}
	head := request.Page.GetProposal().Head
	if lie != cosignStreamedHead {
		head.Size += paddingEntryCount
	}
	_, member, _ := l.genesis.Log.FindAggregator(l.key.Public())
	l.toldLies.Store(lieCosignature, true)
	return &api.CosignResponse{ReplayedSize: head.Size, Cosignature: new(l.getCosigners().Cosign(head, member, l.key))}, nil
}

// answerReport neither keeps nor forwards a report, and signs each status in turn.
func (l *lyingAggregator) answerReport(_ context.Context, report *protocol.ViewReport) (wire.Message, error) {
	status := protocol.ViewMatched + protocol.ViewStatus(l.selectLie(uint64(protocol.ViewConflicting)))
	_, member, _ := l.genesis.Log.FindAggregator(l.key.Public())
	return &protocol.ReportAnswer{Acknowledgments: []protocol.ReportAcknowledgment{l.getCosigners().AcknowledgeReport(report, member, status, true, l.key)}}, nil
}
