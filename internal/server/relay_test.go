package server

import "testing"

// The first of the read replicas by Raft ID relays for the others, so one of the stops hits it.
func TestReadReplicasServeAfterAnyOfThemStops(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 3)
	client, readReplicas := &session{cluster: c}, c.replicas[3:]
	var version uint64
	for index, stopped := range readReplicas {
		c.stop(stopped)
		value := []byte{byte(index)}
		// The stopped replica is also the second verifier of one of these.
		for _, target := range c.replicas {
			if target != stopped {
				version++
				client.requireWrite(target, c.makeOwnerWrite("key", version, value))
			}
		}
		client.requireValue(readReplicas[(index+1)%3], "key", value)
		client.requireValue(readReplicas[(index+2)%3], "key", value)
		c.start(stopped)
		c.waitUntilServing(stopped)
	}
}
