package load

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/simulation/history"
	"github.com/tallyrod/tallyrod/internal/simulation/scenario"
	"github.com/tallyrod/tallyrod/protocol"
)

// sessionWorkers sessions of a shard are opened at once before the load.
const sessionWorkers = 64

// device is what an independent client keeps between its sessions. As on a phone, each
// session is a new SDK client on a new Network, which restores its state from a Store.
type device struct {
	options           client.Options
	endpointOverrides map[string]string
	roundTrip         time.Duration
	// mutex is read-locked during a call of the SDK, and locked to open or close the session.
	mutex sync.RWMutex
	// network is nil between sessions.
	network *client.Network
	// coveredHashes has the hashes of the recorded attestations that were not reported again. coveredMutex guards it.
	coveredMutex  sync.Mutex
	coveredHashes []protocol.Hash
}

// registerCoverage reports whether this is the second report of the attestation with that hash. A session that ends as in a
// crash may not have stored the coverage, so a later one delivers the same attestation again. A third report counts as new.
func (d *device) registerCoverage(hash protocol.Hash) (isRedelivery bool) {
	d.coveredMutex.Lock()
	defer d.coveredMutex.Unlock()
	if index := slices.Index(d.coveredHashes, hash); index >= 0 {
		d.coveredHashes = slices.Delete(d.coveredHashes, index, index+1)
		return true
	}
	d.coveredHashes = append(d.coveredHashes, hash)
	return false
}

func (g *Generator) hasIndependentClients() bool {
	return g.scenario.Readers.Connections == scenario.ConnectionsIndependent
}

// openSession needs the device's lock.
func (c *Client) openSession() (err error) {
	g := c.generator
	options := g.networkOptions
	// The round trip in a copied Store is that of another device.
	options.EndpointOverrides, options.RoundTrip = c.device.endpointOverrides, c.device.roundTrip
	options.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		c.countScheduled(&g.counters.connections)
		return dialWithRoundTrip(ctx, address, c.ID, c.device.roundTrip)
	}
	network, err := g.network.NewIsolatedNetwork(options)
	if err != nil {
		return err
	}
	if c.SDK, err = network.NewClient(c.device.options); err != nil {
		network.Close()
		return err
	}
	c.countScheduled(&g.counters.sessions)
	c.device.network = network
	return nil
}

func (c *Client) countScheduled(counter *atomic.Uint64) {
	if c.phase == history.PhaseLoad {
		counter.Add(1)
	}
}

// lockSession makes c.SDK valid until unlockSession, and starts a session if there is none.
func (c *Client) lockSession() (err error) {
	for c.device != nil && err == nil {
		if c.device.mutex.RLock(); c.device.network != nil {
			return nil
		}
		c.device.mutex.RUnlock()
		if c.device.mutex.Lock(); c.device.network == nil {
			err = c.openSession()
		}
		c.device.mutex.Unlock()
	}
	return err
}

func (c *Client) unlockSession() {
	if c.device != nil {
		c.device.mutex.RUnlock()
	}
}

// closeSession discards the SDK client and the connections of an independent client, as the end of its process would.
func (c *Client) closeSession() {
	if c.device == nil {
		return
	}
	c.device.mutex.Lock()
	defer c.device.mutex.Unlock()
	if c.device.network != nil {
		c.discardSession()
	}
}

// discardSession needs the device's lock and an open session.
func (c *Client) discardSession() {
	c.SDK.Abandon()
	c.device.network.Close()
	c.SDK, c.device.network = nil, nil
}

// closeWithAttestation ends an independent reader's session with the SDK's Close, as an application does.
// Without a session it opens one, which delivers the attestations that an earlier one has stored.
func (c *Client) closeWithAttestation(ctx context.Context) error {
	c.device.mutex.Lock()
	defer c.device.mutex.Unlock()
	if c.device.network == nil {
		if err := c.openSession(); err != nil {
			return err
		}
	}
	defer c.discardSession()
	err := c.SDK.Close(ctx)
	c.needsAttestation.Store(err != nil)
	return err
}

// isIndependentReader is false for a publisher, which has one session for the whole run.
func (c *Client) isIndependentReader() bool { return c.device != nil && c.device.options.Store != nil }

// prepareDevices makes every reader a returning client, and opens the sessions that are online at the start.
// To save a first session of each, the readers start with copies of the state that a few real ones have stored.
func (g *Generator) prepareDevices(ctx context.Context) error {
	// A template selects the edge of its copies, so all shards together need some hundreds for each edge.
	templatesPerNode := min(64, max(4, 512/g.trafficShard.Count))
	templates := make([][]client.Change, min(len(g.readers), templatesPerNode*max(len(g.config.Genesis.Log.Servers), g.scenario.Servers.Edges)))
	err := runEach(ctx, len(templates), max(4, sessionWorkers/g.trafficShard.Count), func(ctx context.Context, index int) (err error) {
		templates[index], err = g.runFirstSessions(ctx, g.readers[index])
		return err
	})
	if err != nil {
		return fmt.Errorf("first session: %w", err)
	}
	for index := len(templates); index < len(g.readers); index++ {
		if err := g.readers[index].device.options.Store.Commit(templates[index%len(templates)]); err != nil {
			return err
		}
	}
	onlineCount := schedule{Scenario: g.scenario, shard: g.trafficShard}.newSessionWindow().onlineCount
	return runEach(ctx, min(onlineCount, len(g.readers)), sessionWorkers, func(ctx context.Context, index int) error {
		return g.readers[index].readBeforeLoad(ctx)
	})
}

func (c *Client) readBeforeLoad(ctx context.Context) error {
	operation := c.startOperation(c.generator.recorder.Now())
	operation.Phase = history.PhasePreload
	_, err := c.performRead(ctx, c.generator.GetHotKey(0), operation)
	return err
}

// runFirstSessions returns the state that reader has stored afterwards. The first session learns of the edges, and the second gets a TLS ticket of one.
func (g *Generator) runFirstSessions(ctx context.Context, reader *Client) (state []client.Change, err error) {
	for range 2 {
		readErr := reader.readBeforeLoad(ctx)
		_, attestErr := reader.Attest(ctx)
		err = errors.Join(err, readErr, attestErr)
	}
	scanErr := reader.device.options.Store.Scan("", func(key string, value []byte) error {
		state = append(state, client.Change{Key: key, Value: append([]byte{}, value...)})
		return nil
	})
	return state, errors.Join(err, scanErr)
}
