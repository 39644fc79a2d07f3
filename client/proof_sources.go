package client

import (
	"slices"

	"github.com/tallyrod/tallyrod/protocol"
)

// aggregatorPrefix + public key: the endpoint of an aggregator that has acknowledged an attestation.
const aggregatorPrefix = "aggregator/"

// findAggregator prefers the latest of configurations, which has the current URL of a node that has moved.
func findAggregator(configurations []protocol.LogConfiguration, key protocol.PublicKey) (protocol.Endpoint, bool) {
	for _, configuration := range slices.Backward(configurations) {
		if group, member, found := configuration.FindAggregator(key); found {
			return configuration.AggregatorGroups[group][member], true
		}
	}
	return protocol.Endpoint{}, false
}

// storeProofSources keeps the endpoints of d's aggregators, which the ledger's state drops after their replacement. The caller holds the mutex.
func (c *Client) storeProofSources(d *delivery) {
	for _, acknowledgment := range d.Acknowledgments {
		if endpoint, found := findAggregator(d.status.Configurations, acknowledgment.Aggregator); found {
			c.journal.putMessage(func() string { return aggregatorPrefix + endpoint.PublicKey.String() }, &endpoint)
		}
	}
}

// findProofSource returns the endpoint of an aggregator that has acknowledged an attestation of log.
func (c *Client) findProofSource(log *auditedLog, key protocol.PublicKey) (endpoint protocol.Endpoint, found bool, err error) {
	if endpoint, found = findAggregator(log.nodeSet.Load().configurations, key); found {
		return endpoint, true, nil
	}
	if found, err = loadMessage(c.journal.store, aggregatorPrefix+key.String(), &endpoint); found || err != nil {
		return endpoint, found, err
	}
	// Earlier releases stored no endpoints.
	endpoint, found = findAggregator([]protocol.LogConfiguration{c.network.genesis.Log}, key)
	return endpoint, found, nil
}
