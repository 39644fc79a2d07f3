package client

import (
	"sync"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/status"
	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/protocol"
)

// memberDials drives the status.DialMonitor of a Network.
type memberDials struct {
	mutex   sync.Mutex
	monitor status.DialMonitor
}

func (n *Network) recordMemberDial(member protocol.PublicKey, start time.Time, stage transport.DialStage) {
	roundTrip, _ := n.roundTrip.Get()
	n.memberDials.mutex.Lock()
	defer n.memberDials.mutex.Unlock()
	switch monitor := &n.memberDials.monitor; stage {
	case transport.DialStarted:
		monitor.StartDial(start, member)
	case transport.DialAccepted:
		monitor.RecordAcceptance(time.Now())
	default:
		monitor.FinishDial(time.Now(), start, member, roundTrip, stage == transport.DialEstablished, stage == transport.DialDropped)
	}
}

func (n *Network) getMemberLoad() status.MemberLoad {
	roundTrip, _ := n.roundTrip.Get()
	n.memberDials.mutex.Lock()
	defer n.memberDials.mutex.Unlock()
	return n.memberDials.monitor.GetLoad(time.Now(), roundTrip)
}
