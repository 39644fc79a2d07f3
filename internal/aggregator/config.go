package aggregator

import (
	"cmp"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyrod/tallyrod/internal/platform/node"
	"github.com/tallyrod/tallyrod/internal/store/objectstore"
)

// Config is the content of an aggregator's YAML file. Only the fields of
// node.Config are required. Peers is ignored: aggregators find each other in the
// ledger's configuration, and exchange only server-signed or self-signed data.
type Config struct {
	node.Config `yaml:",inline"`
	// Generation selects the log to audit: 0 for the first, 1 for its successor, and so on.
	Generation uint64 `yaml:"generation,omitempty"`
	// InitialStateFile holds the first records of a successor log. It is read only while the node has no data.
	InitialStateFile string `yaml:"initial_state_file,omitempty" path:"true"`
	// AttestationRetention is how long the attestations of a decided epoch stay provable (default 24h).
	AttestationRetention time.Duration `yaml:"attestation_retention,omitempty"`
	// EntryRetention is how long audited log entries are kept (default 1h). Log hashes are never deleted.
	EntryRetention time.Duration `yaml:"entry_retention,omitempty"`
	// ObjectStorage takes large values off the local disk. It is off by default because it needs a bucket, which must
	// not be the provider's; set it if the values outgrow the disk (journal/aggregator-values.md).
	ObjectStorage *objectstore.Config `yaml:"object_storage,omitempty"`

	// fileSystem reports the free space.
	fileSystem vfs.FS
}

func (c *Config) applyDefaults() error {
	if c.AttestationRetention < 0 || c.EntryRetention < 0 {
		return fmt.Errorf("attestation_retention is %s and entry_retention is %s; expected positive durations", c.AttestationRetention, c.EntryRetention)
	}
	c.AttestationRetention, c.EntryRetention = cmp.Or(c.AttestationRetention, 24*time.Hour), cmp.Or(c.EntryRetention, time.Hour)
	c.fileSystem = cmp.Or(c.fileSystem, vfs.Default)
	return nil
}
