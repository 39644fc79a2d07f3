package follow

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/internal/store/values"
	"github.com/tallyrod/tallyrod/protocol"
)

// repairTiming lets a value of the largest size arrive before a second source is asked.
var repairTiming = Timing{PollMillis: bulkTiming.PollMillis, HedgeMillis: 600}

// RunRepairs runs repairer, and fetches the values that it finds missing. It returns nil when ctx ends, or a local fault.
// fetch asks the source at an endpoint. If it is nil, [Source.FetchValues] does.
func (n *Network) RunRepairs(ctx context.Context, repairer *values.Repairer, fetch func(protocol.Endpoint, Source) values.FetchFunction) error {
	transfer := &Transfer{Network: n, Name: "values", Timing: repairTiming}
	transfer.GetDemand = func() Demand {
		if repairer.HasDemand() {
			return DemandPoll
		}
		return DemandNone
	}
	transfer.Fetch = func(_ context.Context, attempt *Attempt) error {
		fetchValues := func(missing *values.Missing) ([]protocol.Bytes, error) {
			if repairer.GetSavedSize == nil {
				return attempt.Source.FetchValues(missing)
			}
			return attempt.Source.fetchValuesAt(missing, max(missing.LogSize, repairer.GetSavedSize()))
		}
		if fetch != nil {
			fetchValues = fetch(attempt.endpoint, attempt.Source)
		}
		for {
			byteCount, err := repairer.FetchNext(attempt.endpoint, fetchValues)
			if err != nil || !attempt.Report(byteCount, byteCount > 0 && repairer.HasDemand()) {
				return err
			}
		}
	}
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return repairer.Run(ctx) })
	tasks.Go(func() error { return transfer.Run(ctx) })
	return tasks.Wait()
}

// FetchValues is a values.FetchFunction.
func (source Source) FetchValues(missing *values.Missing) ([]protocol.Bytes, error) {
	return source.fetchValuesAt(missing, missing.LogSize)
}

// fetchValuesAt asks for the page that starts with the entry of missing, and then for the one that starts with its
// record: the latest, and if that is a later write, the one at logSize.
func (source Source) fetchValuesAt(missing *values.Missing, logSize uint64) (fetched []protocol.Bytes, err error) {
	if missing.HasEntry && !missing.IsListed {
		var page api.Page
		err := source(protocol.RouteEntries, &api.PageRequest{EntriesRequest: protocol.EntriesRequest{Start: missing.LogSize - 1, WithValues: true}, AcceptsProposal: true}, &page)
		if errors.Is(err, context.DeadlineExceeded) || errors.Is(err, errRedundant) || (len(page.Values) > 0 && protocol.HashBytes(page.Values[0]) == missing.ValueHash) {
			return page.Values, err
		}
	}
	var page protocol.RecordsResponse
	request := protocol.RecordsRequest{After: DecrementHash(missing.KeyHash), WithValues: true}
	if err := source(protocol.RouteRecords, &request, &page); err != nil && !protocol.HasCode(err, protocol.CodeNotFound) {
		return nil, err
	}
	if len(page.Records) > 0 && page.Records[0].Write.Version > missing.Version {
		var earlier protocol.RecordsResponse
		if source(protocol.RouteRecordsAt, &protocol.RecordsAtRequest{Size: logSize, RecordsRequest: request}, &earlier) == nil {
			page.Records = append(page.Records, earlier.Records...)
		}
	}
	for index := range page.Records {
		fetched = append(fetched, page.Records[index].Value)
	}
	return fetched, nil
}

// DecrementHash returns the RecordsRequest.After of a page that starts at hash.
func DecrementHash(hash protocol.Hash) protocol.Hash {
	for index := len(hash) - 1; index >= 0; index-- {
		if hash[index]--; hash[index] != 0xff {
			break
		}
	}
	return hash
}
