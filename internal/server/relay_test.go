package server

import "testing"

// The first of the read replicas by Raft ID relays for the others, so one of the stops hits it.
func TestReadReplicasServeAfterAnyOfThemStops(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 3)
	client, readReplicas := &session{cluster: c}, c.replicas[3:]
	for index, stopped := range readReplicas {
		c.stop(stopped)
		value := []byte{byte(index)}
		client.requireWrite(c.replicas[0], c.makeOwnerWrite("key", uint64(index+1), value))
		client.requireValue(readReplicas[(index+1)%3], "key", value)
		client.requireValue(readReplicas[(index+2)%3], "key", value)
		c.start(stopped)
		c.waitUntilServing(stopped)
	}
}
