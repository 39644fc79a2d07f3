package follow

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	slowListingValueCount, slowListingValueBytes = 80, 100_000
	slowListingSourceCount                       = 7
)

// measureListing returns the virtual time of a listing of 8 MB from honest sources, whose link carries bytesPerSecond.
func measureListing(t *testing.T, bytesPerSecond int) (duration time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		p := newProvider(t)
		for index := range slowListingValueCount {
			p.appendBatch(p.makeWrite(fmt.Sprint("key", index), slowListingValueBytes))
		}
		p.appendBatch()
		answerSlowly := func(ctx context.Context, request wire.Message) (wire.Message, error) {
			answer, err := p.answerRequest(ctx, request)
			if page, isPage := answer.(*protocol.RecordsResponse); isPage && err == nil && len(page.Records) > 0 {
				page.Records = page.Records[:1] // The mock reports no progress within a page.
				err = wait.Sleep(ctx, slowListingValueBytes*time.Second/time.Duration(bytesPerSecond))
			}
			return answer, err
		}
		start := time.Now()
		p.checkListing(Listing{Network: newNetwork(answerSlowly, slices.Repeat([]answerFunction{answerSlowly}, slowListingSourceCount-1)...)})
		duration = time.Since(start)
	})
	return duration
}

// Each source must miss each faster limit first (journal/bug-ledger-traffic-slows-an-export.md).
func TestListingOnASlowLinkTakesAboutOneTransfer(t *testing.T) {
	const bytesPerSecond = 100_000
	const transferTime = slowListingValueCount * slowListingValueBytes / bytesPerSecond * time.Second
	var err error
	if duration := measureListing(t, bytesPerSecond); duration > 2*transferTime {
		err = fmt.Errorf("the listing took %v, and one transfer takes %v", duration, transferTime)
	}
	testutil.ExpectFailure(t, err)
}
