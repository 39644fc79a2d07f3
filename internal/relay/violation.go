package relay

import (
	"context"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	// maxPendingViews bounds the views whose notices are being collected. An honest log has a few hundred a second.
	maxPendingViews = 512
	// maxCachedNotices covers the views of several seconds.
	maxCachedNotices = 2048
)

type noticeKey struct {
	configurationSequence uint64
	view                  protocol.Checkpoint
}

// noticeCache lets all clients that have received one view share one call to each member.
type noticeCache struct {
	mutex sync.Mutex
	// responses are encoded protocol.ViolationNotices.
	responses    *simplelru.LRU[noticeKey, []byte]
	pendingCalls map[noticeKey][]*inbound.Call
}

func newNoticeCache() *noticeCache {
	responses, _ := simplelru.NewLRU[noticeKey, []byte](maxCachedNotices, nil) // It fails only for a size below 1.
	return &noticeCache{responses: responses, pendingCalls: map[noticeKey][]*inbound.Call{}}
}

// addCall returns the response for key, or else makes call wait for it. The first such call must collect it.
func (c *noticeCache) addCall(key noticeKey, call *inbound.Call) (response []byte, isFirst bool, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if response, found := c.responses.Peek(key); found {
		return response, false, nil
	}
	if isFirst = c.pendingCalls[key] == nil; isFirst && len(c.pendingCalls) == maxPendingViews {
		return nil, false, errOverloaded
	}
	c.pendingCalls[key] = append(c.pendingCalls[key], call)
	return nil, isFirst, nil
}

// takeCalls stores response, unless it is nil.
func (c *noticeCache) takeCalls(key noticeKey, response []byte) []*inbound.Call {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if response != nil {
		c.responses.Add(key, response)
	}
	defer delete(c.pendingCalls, key)
	return c.pendingCalls[key]
}

func (r *Relay) admitViolationQuery(call *inbound.Call) {
	configuration := r.configuration.Load()
	key := noticeKey{configurationSequence: configuration.Sequence}
	if err := protocol.DecodeRequest(call.Request, &key.view); err != nil {
		call.Fail(err)
	} else if response, isFirst, err := r.notices.addCall(key, call); response != nil || err != nil {
		r.finishViolationQuery(call, response, err)
	} else if isFirst {
		go func() {
			response, err := r.collectNotices(protocol.NewCosigners(r.ledgerID, r.log, configuration), key.view)
			for _, waiting := range r.notices.takeCalls(key, response) {
				r.finishViolationQuery(waiting, response, err)
			}
		}()
	}
}

func (r *Relay) finishViolationQuery(call *inbound.Call, response []byte, err error) {
	r.finishCall(protocol.RouteRelayViolation, call, protocol.Layout(func(c *wire.Codec) { c.Fixed(response) }), err)
}

// collectNotices returns the encoding of the first quorum of valid notices. It fails once no quorum remains, so that a client loses little time.
func (r *Relay) collectNotices(cosigners *protocol.Cosigners, view protocol.Checkpoint) ([]byte, error) {
	if err := r.log.VerifyCheckpoint(view); err != nil {
		return nil, protocol.Errorf(protocol.CodeInvalid, "%v", err)
	}
	ctx, cancel := context.WithTimeout(context.Background(), batchTimeout)
	defer cancel()
	answers := make(chan *protocol.ViolationNotice, len(cosigners.Group))
	for member, aggregator := range cosigners.Group {
		go func() {
			answer := new(protocol.ViolationNotice)
			if r.callNode(ctx, aggregator, protocol.RouteViolation, wire.Encode(&view), answer) != nil ||
				answer.Member != uint64(member) || cosigners.VerifyViolationNotice(view.TreeHead, answer) != nil {
				answer = nil
			}
			answers <- answer
		}()
	}
	var relayed protocol.ViolationNotices
	for pendingCount := len(cosigners.Group); len(relayed.Notices)+pendingCount >= cosigners.Group.Quorum(); pendingCount-- {
		if len(relayed.Notices) == cosigners.Group.Quorum() {
			return wire.Encode(&relayed), nil
		}
		if answer := <-answers; answer != nil {
			relayed.Notices = append(relayed.Notices, *answer)
		}
	}
	return nil, errNoQuorum
}
