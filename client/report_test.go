package client

import (
	"testing"

	"github.com/tallyrod/tallyrod/internal/client/session"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestClientRepeatsAFailedSharedReportUnlessItTimedOut(t *testing.T) {
	for hasTimedOut, expectedCallCount := range map[bool]int{true: 1, false: 2} {
		network, request, callCount := new(Network), &session.ReportRequest{Cosigners: new(protocol.Cosigners)}, 0
		var runningKey, runningReport any
		call := func(*session.ReportRequest) (session.ReportResult, bool) {
			callCount++
			network.reports.Range(func(key, report any) bool {
				runningKey, runningReport = key, report
				return false
			})
			return session.ReportResult{}, hasTimedOut
		}
		network.shareReport(request, call)
		network.reports.Store(runningKey, runningReport) // The second client finds the request as it would have before its end.
		if network.shareReport(request, call); callCount != expectedCallCount {
			t.Errorf("with hasTimedOut %t, two clients sent %d requests; expected %d", hasTimedOut, callCount, expectedCallCount)
		}
	}
}

func TestReportOfAnUnmatchedViewWaitsForNoOther(t *testing.T) {
	network, request := new(Network), &session.ReportRequest{Cosigners: new(protocol.Cosigners), IsUnmatched: true}
	network.shareReport(request, func(*session.ReportRequest) (session.ReportResult, bool) {
		for range network.reports.Range {
			t.Error("the request is shared")
		}
		return session.ReportResult{}, false
	})
}
