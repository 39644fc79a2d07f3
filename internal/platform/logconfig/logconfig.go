// Package logconfig finds the log that a server, an edge or an aggregator is configured for.
package logconfig

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/ledger/rpc"
	"github.com/tallyrod/tallyrod/internal/platform/durable"
	"github.com/tallyrod/tallyrod/internal/platform/node"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// Cache keeps the last final configurations of a log in the data directory, so that a node can start during a ledger outage.
// It is not safe for concurrent use.
type Cache struct {
	path           string
	configurations configurationList
}

type configurationList []protocol.LogConfiguration

// Code implements wire.Message.
func (l *configurationList) Code(c *wire.Codec) {
	wire.List(c, (*[]protocol.LogConfiguration)(l), protocol.MaxLogConfigurations)
}

// cacheFile is the stored form of a Cache.
type cacheFile struct {
	configurations configurationList
	checksum       protocol.Hash
}

// Code implements wire.Message.
func (f *cacheFile) Code(c *wire.Codec) {
	c.Version(protocol.FormatVersion)
	f.configurations.Code(c)
	f.checksum.Code(c)
}

// WaitForGeneration is FetchGeneration for a node that does not serve yet. Its public port answers probes during the wait.
func WaitForGeneration(ctx context.Context, self *node.Node, ledger *rpc.Client, generation uint64) (*Cache, error) {
	return findGeneration(ctx, self, ledger, generation, true)
}

// FetchGeneration returns the configurations of the log of a generation, once the data directory, the genesis file or a final block has one.
func FetchGeneration(ctx context.Context, self *node.Node, ledger *rpc.Client, generation uint64) (*Cache, error) {
	return findGeneration(ctx, self, ledger, generation, false)
}

func findGeneration(ctx context.Context, self *node.Node, ledger *rpc.Client, generation uint64, servesProbes bool) (*Cache, error) {
	cache := &Cache{path: filepath.Join(self.Config.DataDirectory, fmt.Sprintf("configurations-%d.bin", generation))}
	if err := cache.load(); err == nil {
		return cache, nil
	} else if !errors.Is(err, fs.ErrNotExist) {
		self.Logger.Warn("ignored the stored configurations of the log", "path", cache.path, "error", err)
	}
	if generation == self.Genesis.Log.Descriptor.Generation {
		cache.configurations = configurationList{self.Genesis.Log}
		return cache, nil
	}
	self.Logger.Info("waiting for the log's configuration in a final block", "generation", generation)
	if servesProbes {
		defer self.ServeProbes(fmt.Sprintf("waiting for a final block that registers the log of generation %d", generation))()
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var err error
	followErr := ledger.FollowStates(ctx, func(update rpc.Update) {
		if state, decodeErr := contract.DecodeState(update.Final.State); decodeErr != nil {
			err = fmt.Errorf("contract state at height %d: %w", update.Final.Header.Height, decodeErr)
			cancel()
		} else if log := state.FindGeneration(generation); log != nil {
			err = cache.Update(log)
			cancel()
		}
	})
	if cache.configurations == nil {
		return nil, cmp.Or(err, followErr)
	}
	return cache, nil
}

func (c *Cache) load() error {
	content, err := os.ReadFile(c.path)
	if err != nil {
		return err
	}
	var file cacheFile
	if err := wire.Decode(content, &file); err != nil {
		return err
	}
	if len(file.configurations) == 0 || file.checksum != wire.Transform(&file.configurations, protocol.HashBytes) {
		return errors.New("the file does not match its checksum")
	}
	c.configurations = file.configurations
	return nil
}

// ListConfigurations returns the configuration of the open epoch, and then the scheduled ones. They are immutable.
func (c *Cache) ListConfigurations() []protocol.LogConfiguration { return c.configurations }

// Update durably stores the configurations of the log's final state, unless they are known or older.
func (c *Cache) Update(final *contract.LogState) error {
	openSequence, known := final.ConfigurationAt(final.OpenEpoch).Sequence, c.configurations
	if known != nil && openSequence <= known[0].Sequence && final.LatestConfiguration().Sequence <= known[len(known)-1].Sequence {
		return nil
	}
	next := slices.DeleteFunc(configurationList(slices.Clone(final.Configurations)), func(configuration protocol.LogConfiguration) bool {
		return configuration.Sequence < openSequence
	})
	if err := durable.ReplaceFile(c.path, wire.Encode(&cacheFile{next, wire.Transform(&next, protocol.HashBytes)}), 0o600); err != nil {
		return fmt.Errorf("store the configurations of the log: %w", err)
	}
	c.configurations = next
	return nil
}
