package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/protocol"
)

// Members at different distances never have the same record of a frequently written key in one round.
// While its records change, a read therefore makes overlapping rounds, until the members' answers cover a common time.
const (
	sampleInterval = 15 * time.Millisecond
	sampleCount    = 24
	// sampledValueBytes bounds the values from each member in such a round. One that has to be fetched afterwards would be replaced by then.
	sampledValueBytes = 64 << 10
)

// memberRounds has the responses to the rounds of one read, cut to its keys.
type memberRounds struct {
	client  *Client
	queries []protocol.KeyQuery

	mutex sync.Mutex
	// first determines the members whose responses count.
	first             *memberBatch
	responsesByMember [][]*protocol.MemberReadResponse
	quorum            []*protocol.MemberReadResponse
}

// collectMemberQuorum returns 2f+1 responses with the same records for queries, and a batch that names their members.
func (c *Client) collectMemberQuorum(ctx context.Context, queries []protocol.KeyQuery) (*memberBatch, []*protocol.MemberReadResponse, error) {
	rounds := &memberRounds{client: c, queries: queries}
	for range 2 {
		if isAgreed, err := rounds.runRound(ctx, false); err != nil || isAgreed {
			return rounds.first, rounds.quorum, err
		}
	}
	if rounds.hasChangedRecord() {
		if err := rounds.runSamples(ctx); err != nil || rounds.quorum != nil {
			return rounds.first, rounds.quorum, err
		}
	}
	return nil, nil, fmt.Errorf("fewer than %d aggregators have the same record on one branch", rounds.first.cosigners.Group.Quorum())
}

// runRound reports whether the responses so far have a quorum.
func (r *memberRounds) runRound(ctx context.Context, isSample bool) (isAgreed bool, err error) {
	batch, begin := r.client.joinMemberBatch(r.queries, isSample)
	select {
	case <-batch.done:
	case <-r.client.closing:
		return false, ErrClosed
	case <-ctx.Done():
		return false, errors.New("the aggregators have not answered")
	}
	end := begin + len(r.queries)
	if err := errors.Join(batch.findPendingDeletion(batch.responses, begin, end), batch.err); err != nil {
		return false, err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.first == nil {
		r.first, r.responsesByMember = batch, make([][]*protocol.MemberReadResponse, len(batch.members))
	} else if first := r.first.cosigners; first.Log.ID != batch.cosigners.Log.ID || first.ConfigurationSequence != batch.cosigners.ConfigurationSequence {
		return false, errReconfigured
	}
	for _, response := range batch.responses {
		index, _ := batch.memberIndexes.Load(response)
		responses := &r.responsesByMember[index.(int)]
		*responses = append(*responses, &protocol.MemberReadResponse{Claims: response.Claims[begin:end], Records: response.Records[begin:end]})
	}
	if r.quorum == nil {
		r.quorum = batch.cosigners.FindQuorumAcrossRounds(r.responsesByMember)
	}
	return r.quorum != nil, nil
}

// hasChangedRecord reports whether a member has had other records in the second round than in the first.
func (r *memberRounds) hasChangedRecord() bool {
	return slices.ContainsFunc(r.responsesByMember, func(responses []*protocol.MemberReadResponse) bool {
		return len(responses) > 1 && !slices.EqualFunc(responses[0].Claims, responses[1].Claims, func(left, right protocol.RecordClaim) bool {
			return left.RecordHash == right.RecordHash
		})
	})
}

// runSamples returns at a quorum or after the last round. It fails only for a pending deletion.
func (r *memberRounds) runSamples(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var samples sync.WaitGroup
	for count := 0; count < sampleCount && wait.Sleep(ctx, sampleInterval) == nil; count++ {
		samples.Go(func() {
			if isAgreed, err := r.runRound(ctx, true); isAgreed || errors.Is(err, ErrDeletionPending) {
				cancel(err)
			}
		})
	}
	if samples.Wait(); errors.Is(context.Cause(ctx), ErrDeletionPending) {
		return context.Cause(ctx)
	}
	return nil
}
