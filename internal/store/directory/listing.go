package directory

import (
	"fmt"
	"slices"

	"github.com/tallyrod/tallyrod/protocol"
)

// VisitRecords passes each page of the store's records to visit. They are one state if the store does not change meanwhile.
func (s *Store) VisitRecords(withValues bool, visit func(*protocol.RecordsResponse) error) error {
	return VisitPages(s.AnswerRecords, withValues, visit)
}

// VisitPages passes each page of the listing that answer provides to visit.
func VisitPages(answer func(*protocol.RecordsRequest) (*protocol.RecordsResponse, error), withValues bool, visit func(*protocol.RecordsResponse) error) error {
	for request := (&protocol.RecordsRequest{WithValues: withValues}); ; {
		page, err := answer(request)
		if err != nil || len(page.Records) == 0 {
			return err
		}
		last := protocol.HashKey(page.Records[len(page.Records)-1].Write.Key)
		if slices.Compare(last[:], request.After[:]) <= 0 {
			return wrongData(fmt.Errorf("page ends at key hash %s; expected one after %s", last, request.After))
		}
		request.After = last
		if err := visit(page); err != nil {
			return err
		}
	}
}
