package server

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/internal/directory"
	"github.com/tallyrod/tallyrod/internal/node"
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
	// Voters are the node keys of the 3 or 5 voters. Every other peer is a read replica.
	Voters []protocol.PublicKey `yaml:"voters"`
	// TickInterval is the minimum time between two batches (default 4 ms).
	TickInterval time.Duration `yaml:"tick_interval,omitempty"`
	// ElectionTimeout is the minimum time without a leader before an election (default 400 ms).
	ElectionTimeout time.Duration `yaml:"election_timeout,omitempty"`
	// Retention is the minimum age at which audited entries and superseded values are deleted (default 7 days).
	Retention time.Duration `yaml:"retention,omitempty"`
	// RaftLogBytes is how much applied Raft log is kept for lagging replicas (default 256 MiB).
	RaftLogBytes int64 `yaml:"raft_log_bytes,omitempty"`
	// CacheBytes bounds the record and value cache (default 512 MiB).
	CacheBytes int `yaml:"cache_bytes,omitempty"`
	// BlobStore holds large values. The default is files in the data directory.
	BlobStore directory.BlobStore `yaml:"-"`
}

// normalize applies the defaults and validates the fields that node.Open does not.
func (c *Config) normalize() error {
	c.TickInterval = cmp.Or(c.TickInterval, 4*time.Millisecond)
	c.ElectionTimeout = cmp.Or(c.ElectionTimeout, 400*time.Millisecond)
	c.Retention = cmp.Or(c.Retention, 7*24*time.Hour)
	c.RaftLogBytes = cmp.Or(c.RaftLogBytes, 256<<20)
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
	case c.Retention < 0 || c.RaftLogBytes < 0 || c.CacheBytes < 0:
		return fmt.Errorf("retention is %s, raft_log_bytes is %d and cache_bytes is %d; expected no negative value", c.Retention, c.RaftLogBytes, c.CacheBytes)
	}
	for index, voter := range c.Voters {
		if slices.Contains(c.Voters[:index], voter) {
			return fmt.Errorf("voters lists key %s twice", voter)
		}
	}
	return nil
}
