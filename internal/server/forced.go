package server

import (
	"slices"
	"sync"
	"time"

	"github.com/tallyrod/tallyrod/internal/server/forcing"
	"github.com/tallyrod/tallyrod/internal/server/sequencing"
	"github.com/tallyrod/tallyrod/protocol"
)

// forcer is a replica's state of forced deletions.
type forcer struct {
	mutex sync.Mutex
	core  forcing.Core
}

// submitDeletions submits the forced deletions of a member's cosign response, whatever the replica's load. No call waits for them.
func (f *confirmer) submitDeletions(member protocol.PublicKey, deletions []protocol.Write) {
	r := f.replica
	if len(deletions) == 0 || r.ledger.checkRetirement(true) != nil {
		return
	}
	var policy *protocol.SignedPolicy
	if view := r.ledger.view.Load(); view != nil {
		policy = view.final.GetSignedPolicy()
	}
	f.forcer.mutex.Lock()
	selected := f.forcer.core.SelectDeletions(time.Since(f.startTime), member, policy, deletions)
	f.forcer.mutex.Unlock()
	selected = slices.DeleteFunc(selected, func(deletion protocol.Write) bool { return r.node.FilterWrite(&deletion) != nil })
	if writes := forcing.ListSignedWrites(r.log, selected); len(writes) > 0 {
		r.submit(requestGroup{}, &sequencing.Submission{Writes: writes})
		r.node.FlushPeers()
	}
}
