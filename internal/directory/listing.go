package directory

import (
	"fmt"
	"slices"

	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// Source sends one request to a node that holds the log. Its answers are not verified.
type Source func(route string, request, response wire.Message) error

// VisitRecords passes each page of the node's records to visit. It fails after maxRecordCount records.
func (source Source) VisitRecords(withValues bool, maxRecordCount uint64, visit func(*protocol.RecordsResponse) error) error {
	return visitRecords(func(request *protocol.RecordsRequest) (*protocol.RecordsResponse, error) {
		page := new(protocol.RecordsResponse)
		return page, source(protocol.RouteRecords, request, page)
	}, withValues, maxRecordCount, visit)
}

// VisitRecords passes each page of the store's records to visit. They are one state if the store does not change meanwhile.
func (s *Store) VisitRecords(withValues bool, visit func(*protocol.RecordsResponse) error) error {
	return visitRecords(s.AnswerRecords, withValues, wire.MaxUint, visit)
}

func visitRecords(answer func(*protocol.RecordsRequest) (*protocol.RecordsResponse, error), withValues bool, maxRecordCount uint64,
	visit func(*protocol.RecordsResponse) error,
) error {
	for request, recordCount := (&protocol.RecordsRequest{WithValues: withValues}), uint64(0); recordCount <= maxRecordCount; {
		page, err := answer(request)
		if err != nil || len(page.Records) == 0 {
			return err
		}
		last := protocol.HashKey(page.Records[len(page.Records)-1].Write.Key)
		if slices.Compare(last[:], request.After[:]) <= 0 {
			return fmt.Errorf("page ends at key hash %s; expected one after %s", last, request.After)
		}
		request.After, recordCount = last, recordCount+uint64(len(page.Records))
		if err := visit(page); err != nil {
			return err
		}
	}
	return fmt.Errorf("listing has more than %d records", maxRecordCount)
}

// VisitEntries passes the pages from start to visit, with the number of their entries that are below end. It returns the last entry.
func (source Source) VisitEntries(start, end uint64, withValues bool, visit func(page *protocol.EntriesResponse, entryCount int) error) (last protocol.Bytes, err error) {
	for start < end {
		var page protocol.EntriesResponse
		if err := source(protocol.RouteEntries, &protocol.EntriesRequest{Start: start, WithValues: withValues}, &page); err != nil {
			return nil, err
		} else if len(page.Entries) == 0 {
			return nil, fmt.Errorf("source has no entry at index %d", start)
		}
		entryCount := min(uint64(len(page.Entries)), end-start)
		if err := visit(&page, int(entryCount)); err != nil {
			return nil, err
		}
		start, last = start+entryCount, page.Entries[entryCount-1]
	}
	return last, nil
}
