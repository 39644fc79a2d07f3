package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyrod/tallyrod/internal/platform/memory"
	"github.com/tallyrod/tallyrod/internal/platform/node"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/server/replication"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/internal/store/objectstore"
	"github.com/tallyrod/tallyrod/protocol"
)

// Config is the configuration of one replica. A zero duration or size selects its default.
type Config struct {
	// Peers lists every replica of the cluster. KeyFile is this replica's own identity.
	node.Config `yaml:",inline"`
	// SigningKeyFile holds the log's server key, which all replicas share.
	SigningKeyFile string `yaml:"signing_key_file" path:"true"`
	// Generation selects the log: 0 is the one in the genesis file.
	Generation uint64 `yaml:"generation,omitempty"`
	// InitialStateFile holds the first records of a successor log. It is read only while the node has no data.
	InitialStateFile string `yaml:"initial_state_file,omitempty" path:"true"`
	// Voters are the node keys of the 3 or 5 voters. Every other peer is a read replica.
	Voters []protocol.PublicKey `yaml:"voters"`
	// MembershipVersion must grow with each change of Peers or Voters.
	MembershipVersion uint64 `yaml:"membership_version,omitempty"`
	// Edges are the front ends that clients are told to use.
	Edges protocol.EdgeList `yaml:"edges,omitempty"`
	// TickInterval is the minimum time between two batches (default 6 ms).
	TickInterval time.Duration `yaml:"tick_interval,omitempty"`
	// ElectionTimeout is the longest silence of a leader before an election (default 300 ms). Usually a third of it suffices.
	ElectionTimeout time.Duration `yaml:"election_timeout,omitempty"`
	// MinWriteRate is the number of writes a second that the cluster takes however far the aggregators lag (default 100).
	MinWriteRate int `yaml:"min_write_rate,omitempty"`
	// ShareRate is what one connection or publisher gets of this replica each second beside light clients (default 40,000).
	// A key that is read counts 1, and a write or a KiB of writes 8.
	ShareRate int `yaml:"share_rate,omitempty"`
	// Retention is the minimum age at which audited entries and superseded values are deleted (default 7 days).
	Retention time.Duration `yaml:"retention,omitempty"`
	// RaftLogBytes is how much applied Raft log is kept for lagging replicas (default 1/32 of the memory, from 128 MiB to 1 GiB).
	RaftLogBytes int64 `yaml:"raft_log_bytes,omitempty"`
	// idleTickInterval is how long the leader lets the log stand still. Only tests set it.
	idleTickInterval time.Duration
	// CacheBytes bounds the record and value cache (default 1/6 of the memory, from 512 MiB to 6 GiB).
	CacheBytes int `yaml:"cache_bytes,omitempty"`
	// ObjectStorage takes large values off the local disk, and keeps entries retrievable after Retention. It is off by
	// default because it needs a bucket; set it if the values outgrow the disk or history must stay (journal/object-storage.md).
	ObjectStorage *objectstore.Config `yaml:"object_storage,omitempty"`
	// SignsUnconfirmed signs each head before the aggregators have it. Clients with the policy wait or background then get answers without
	// an aggregator quorum, and background saves their round trip. It is off because a restore of the voters can then convict the provider, and
	// slow links can make it unverified. Set it only if those clients' availability matters more (journal/signing-last.md).
	SignsUnconfirmed bool `yaml:"signs_unconfirmed,omitempty"`

	signingOverride *atomic.Bool
	watchedFile     string
	fileSystem      vfs.FS
}

// SetFileSystem replaces the operating system's file system for the Raft log and the store.
func (c *Config) SetFileSystem(fileSystem vfs.FS) { c.fileSystem = fileSystem }

// SetSigningOverride makes the replica act as with SignsUnconfirmed whenever isEnabled is true.
func (c *Config) SetSigningOverride(isEnabled *atomic.Bool) { c.signingOverride = isEnabled }

// WatchFile makes the replica read the configuration at path every second. A
// higher MembershipVersion there replaces Peers and Voters without a restart, and Edges always applies.
func (c *Config) WatchFile(path string) { c.watchedFile = path }

// setDefaultSizes lets a machine that is large enough for ten times Woodvale's load keep all
// of its records in the cache, and enough Raft log for a replica to restart without a snapshot.
func (c *Config) setDefaultSizes(memoryBytes uint64) {
	c.idleTickInterval = cmp.Or(c.idleTickInterval, time.Minute)
	c.RaftLogBytes = cmp.Or(c.RaftLogBytes, int64(min(max(memoryBytes/32, 128<<20), 1<<30)))
	c.CacheBytes = cmp.Or(c.CacheBytes, int(min(max(memoryBytes/6, directory.DefaultCacheBytes), 6<<30, math.MaxInt/2)))
}

// normalize applies the defaults and validates the fields that node.Open does not.
func (c *Config) normalize() error {
	c.TickInterval = cmp.Or(c.TickInterval, 6*time.Millisecond)
	c.ElectionTimeout = cmp.Or(c.ElectionTimeout, 300*time.Millisecond)
	c.Retention = cmp.Or(c.Retention, 7*24*time.Hour)
	c.setDefaultSizes(memory.GetLimit())
	c.signingOverride = cmp.Or(c.signingOverride, new(atomic.Bool))
	c.fileSystem = cmp.Or(c.fileSystem, vfs.Default)
	switch {
	case c.SigningKeyFile == "":
		return errors.New("signing_key_file is required")
	case len(c.Voters) != 3 && len(c.Voters) != 5:
		return fmt.Errorf("voters has %d keys; expected 3 or 5", len(c.Voters))
	case len(c.Peers) > protocol.MaxServers:
		return fmt.Errorf("peers has %d entries; the limit is %d", len(c.Peers), protocol.MaxServers)
	case c.TickInterval < 0 || c.TickInterval > time.Second:
		return fmt.Errorf("tick_interval is %s; expected 0 to 1s", c.TickInterval)
	case c.ElectionTimeout < 50*time.Millisecond:
		return fmt.Errorf("election_timeout is %s; expected at least 50ms", c.ElectionTimeout)
	case c.MinWriteRate < 0:
		return fmt.Errorf("min_write_rate is %d; expected a positive number of writes a second", c.MinWriteRate)
	case c.ShareRate < 0:
		return fmt.Errorf("share_rate is %d; expected a positive number of keys a second", c.ShareRate)
	case c.Retention < time.Second:
		return fmt.Errorf("retention is %s; expected at least 1s", c.Retention)
	case c.RaftLogBytes < 64<<10:
		return fmt.Errorf("raft_log_bytes is %d; expected at least 65536", c.RaftLogBytes)
	case c.CacheBytes < 0:
		return fmt.Errorf("cache_bytes is %d; expected a positive size", c.CacheBytes)
	}
	return nil
}

// makeMembership returns the replicas that the configuration names.
func (c *Config) makeMembership(ownKey protocol.PublicKey) (replication.Membership, error) {
	others := []protocol.PublicKey{ownKey}
	for _, peer := range c.Peers {
		if peer.PublicKey != ownKey {
			others = append(others, peer.PublicKey)
		}
	}
	for _, voter := range c.Voters {
		index := slices.Index(others, voter)
		if index < 0 {
			return replication.Membership{}, fmt.Errorf("voters lists key %s twice, or peers does not list it", voter)
		}
		others = slices.Delete(others, index, index+1)
	}
	return replication.Membership{Version: c.MembershipVersion, Voters: c.Voters, ReadReplicas: others}, nil
}

// reloadMembership applies the edges and each new membership version. An invalid configuration changes nothing.
func (r *replica) reloadMembership(ctx context.Context) error {
	if r.config.watchedFile == "" {
		return nil
	}
	version := r.config.MembershipVersion
	return wait.Repeat(ctx, time.Second, func() error {
		next, err := node.LoadYAML[Config](r.config.watchedFile)
		if err = cmp.Or(err, next.normalize()); err == nil {
			err = r.setEdges(next.Edges)
		}
		if err == nil && next.MembershipVersion > version {
			if err = r.setMembership(&next); err == nil {
				version = next.MembershipVersion
			}
		}
		if err != nil {
			r.node.Logger.Error("ignored the changed configuration", "error", err)
		}
		return nil
	})
}

func (r *replica) setMembership(config *Config) error {
	membership, err := config.makeMembership(r.key)
	if err != nil {
		return err
	}
	if err := r.node.SetPeers(config.Peers); err != nil {
		return err
	}
	r.cluster.Configure(membership)
	return nil
}
