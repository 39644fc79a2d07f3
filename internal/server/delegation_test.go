package server

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyrod/tallyrod/protocol"
)

func TestDelegationNeedsWritesAndPeers(t *testing.T) {
	const roundCount = 10
	for _, test := range []struct {
		windowBytes, peerCount int
		isDelegated            bool
	}{
		{2 * minDelegationBytes, minDelegationPeers, true},
		{2 * minDelegationBytes, minDelegationPeers - 1, false},
		{minDelegationBytes / 2, minDelegationPeers, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			var d delegation
			for range 2 * roundCount {
				d.noteRound(time.Now(), test.windowBytes/roundCount, test.peerCount)
				time.Sleep(delegationWindow / roundCount)
			}
			if err := d.checkAdmission(); (err != nil) != test.isDelegated {
				t.Errorf("%+v: checkAdmission returned %v", test, err)
			}
			time.Sleep(delegationDuration)
			if err := d.checkAdmission(); err != nil {
				t.Errorf("%+v: an idle leader returned %v", test, err)
			}
		})
	}
}

func TestBusyLeaderLeavesRequestsToItsPeers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, minDelegationPeers-2)
	client := &session{cluster: c}
	var writeCount int
	waitUntil(t, "the leader refuses a read", func() bool {
		leader, others := c.findLeader()
		writeCount++
		client.requireWrite(others[0], c.makeOwnerWrite(fmt.Sprint(writeCount), 1, make([]byte, minDelegationBytes)))
		_, err := client.read(leader, protocol.KeyQuery{Key: "key"})
		return protocol.HasCode(err, protocol.CodeUnavailable) && strings.Contains(err.Error(), errDelegated.Error())
	})
	leader, _ := c.findLeader()
	waitUntil(t, "the idle leader answers", func() bool {
		_, err := client.read(leader, protocol.KeyQuery{Key: "key"})
		return err == nil
	})
}
