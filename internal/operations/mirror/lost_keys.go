package mirror

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"slices"

	"github.com/tallyrod/tallyrod/internal/store/follow"
	"github.com/tallyrod/tallyrod/protocol"
)

// FindLostKeys returns those of keys whose current value a server of the latest log cannot list, and possibly some that the log lacks.
// Unlike a read, a listing uses no cache, so the other values are stored.
func (r *Remote) FindLostKeys(ctx context.Context, keys []string) (map[string]bool, error) {
	log, keysByHash := r.GetFinalState().LatestLog(), map[protocol.Hash]string{}
	hashes := make([]protocol.Hash, len(keys))
	for index, key := range keys {
		hashes[index] = protocol.HashKey(key)
		keysByHash[hashes[index]] = key
	}
	slices.SortFunc(hashes, func(left, right protocol.Hash) int { return bytes.Compare(left[:], right[:]) })
	network := r.NewNetwork(log.ID, slog.New(slog.DiscardHandler))
	network.ListSources = func() (servers, peers []protocol.Endpoint) { return log.LatestConfiguration().Servers, nil }
	lostKeys := map[string]bool{}
	err := Failover{Network: network}.Run(ctx, func(source *PacedSource) error {
		for len(hashes) > 0 {
			var page protocol.RecordsResponse
			err := source.Source(protocol.RouteRecords, &protocol.RecordsRequest{After: follow.DecrementHash(hashes[0]), WithValues: true}, &page)
			switch {
			case err != nil && !source.ConcernsFirstValue(err):
				return err
			case err != nil:
				lostKeys[keysByHash[hashes[0]]] = true
			case len(page.Records) == 0:
				return nil
			}
			source.AddProgress(RequestCreditBytes)
			hashes = hashes[1:]
			for _, record := range page.Records {
				source.AddProgress(len(record.Value))
				for listed := protocol.HashKey(record.Write.Key); len(hashes) > 0 && bytes.Compare(hashes[0][:], listed[:]) <= 0; {
					hashes = hashes[1:]
				}
			}
		}
		return nil
	})
	if follow.IsSourceError(err) {
		return nil, fmt.Errorf("no server showed which large values it stores:\n%w", err)
	}
	return lostKeys, err
}
