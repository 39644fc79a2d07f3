package dashboard

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/operations/verdicts"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	maxVerdicts = 48
	// The page lists a log's first and last maxConvictions convictions. Each other one is found by its ID.
	maxConvictions = 128
	// maxCachedRecords bounds the other records that stay available while the validators are unreachable.
	maxCachedRecords = 256
)

// record is a verified verdict or conviction.
type record struct {
	*verdicts.Entry
	// file is its verdict file, or nil if the validators have not provided it.
	file []byte
}

// convictionList is what is known about the convictions of one log.
type convictionList struct {
	log      protocol.Hash
	byNumber map[uint64]record
	// The search for lastConsistent continues below searchEndEpoch. It is complete at 0.
	lastConsistent *record
	searchEndEpoch uint64
}

// recordStore keeps records, so that an outage of the validators hides none that was known.
type recordStore struct {
	genesis *protocol.Genesis
	reader  *verdicts.Reader
	cache   *lru.Cache[string, record]
	logs    logIndex

	mutex          sync.Mutex
	recentVerdicts []record
	convictions    convictionList
}

func newRecordStore(genesis *protocol.Genesis, reader *verdicts.Reader) *recordStore {
	cache, _ := lru.New[string, record](maxCachedRecords) // The only error is a size below 1.
	return &recordStore{genesis: genesis, reader: reader, cache: cache, logs: logIndex{genesis: genesis, summaries: map[protocol.Hash]logSummary{}}}
}

func (s *recordStore) getLists() (recentVerdicts []record, convictions convictionList) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.recentVerdicts, s.convictions
}

func (s *recordStore) followVerdicts(ctx context.Context, firstIndex uint64) error {
	return s.reader.Follow(ctx, firstIndex, func(entry *verdicts.Entry) error {
		if s.logs.addEntry(entry); entry.Verdict != nil {
			file, _ := s.reader.BuildFile(ctx, entry) // a download tries again
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.recentVerdicts = appendBounded(s.recentVerdicts, record{entry, file}, maxVerdicts)
		}
		return nil
	})
}

// getRecord returns a known record that matches, or else the one that fetchEntry returns.
func (s *recordStore) getRecord(ctx context.Context, matches func(*verdicts.Entry) bool, fetchEntry func() (*verdicts.Entry, error)) (found record, err error) {
	recentVerdicts, convictions := s.getLists()
	known := slices.AppendSeq(slices.Concat(recentVerdicts, s.cache.Values()), maps.Values(convictions.byNumber))
	if convictions.lastConsistent != nil {
		known = append(known, *convictions.lastConsistent)
	}
	if index := slices.IndexFunc(known, func(other record) bool { return other.file != nil && matches(other.Entry) }); index >= 0 {
		return known[index], nil
	}
	if found.Entry, err = fetchEntry(); err != nil {
		return found, err
	}
	if found.file, err = s.reader.BuildFile(ctx, found.Entry); err == nil {
		s.cache.Add(found.ID, found)
	}
	return found, err
}

func (s *recordStore) findByID(ctx context.Context, id string) (record, error) {
	return s.getRecord(ctx, func(entry *verdicts.Entry) bool { return entry.ID == id }, func() (*verdicts.Entry, error) { return s.reader.Find(ctx, id) })
}

func (s *recordStore) findByIndex(ctx context.Context, index uint64) (record, error) {
	return s.getRecord(ctx, func(entry *verdicts.Entry) bool { return entry.Index == index }, func() (*verdicts.Entry, error) { return s.reader.Get(ctx, index) })
}

// loadConvictions fetches what the list of log's convictions lacks, until ctx ends or a call fails. A later call continues.
func (s *recordStore) loadConvictions(ctx context.Context, log *contract.LogState) {
	_, list := s.getLists()
	if list.byNumber = maps.Clone(list.byNumber); list.log != log.ID {
		list = convictionList{log: log.ID, byNumber: map[uint64]record{}}
	}
	defer func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.convictions = list
	}()
	suffix := contract.GetLabelSuffix(s.genesis, log.ID)
	tailStart := max(maxConvictions, log.ConvictionCount-min(log.ConvictionCount, maxConvictions))
	maps.DeleteFunc(list.byNumber, func(number uint64, _ record) bool { return number >= maxConvictions && number < tailStart })
	for number := uint64(0); number < log.ConvictionCount; number++ {
		if number == maxConvictions {
			number = tailStart
		}
		if _, isKnown := list.byNumber[number]; isKnown {
			continue
		}
		conviction, err := s.findByID(ctx, fmt.Sprintf("conviction-%d%s", number, suffix))
		if err != nil {
			return
		}
		if list.byNumber[number] = conviction; number == 0 {
			list.searchEndEpoch = s.genesis.Ledger.EpochAt(conviction.Height)
		}
	}
	for ; list.lastConsistent == nil && list.searchEndEpoch > 0; list.searchEndEpoch-- {
		if list.searchEndEpoch > log.NextEpoch {
			continue
		}
		switch verdict, err := s.findByID(ctx, fmt.Sprintf("epoch-%d%s", list.searchEndEpoch-1, suffix)); {
		case protocol.HasCode(err, protocol.CodeNotFound): // the log starts later
			list.searchEndEpoch = 0
			return
		case err != nil:
			return
		case verdict.Verdict.Outcome == protocol.Consistent:
			list.lastConsistent = &verdict
		}
	}
}

// entrySummary is a verdicts.Entry without its bundles and evidence.
type entrySummary struct {
	ID          string        `json:"id"`
	Index       uint64        `json:"record_index"`
	Log         protocol.Hash `json:"log"`
	Time        time.Time     `json:"time"`
	Explanation []string      `json:"explanation"`
	// These fields are those of a verdict.
	Epoch     uint64           `json:"epoch"`
	Outcome   protocol.Outcome `json:"outcome,omitempty"`
	CoveredBy *uint64          `json:"covered_by,omitempty"`
	// These are those of a conviction. Not all evidence names a key and versions.
	Number         uint64  `json:"number"`
	Evidence       string  `json:"evidence,omitempty"`
	Key            string  `json:"key,omitempty"`
	ServedVersion  *uint64 `json:"served_version,omitempty"`
	CurrentVersion *uint64 `json:"current_version,omitempty"`
	// HasOtherRecord says that the two versions are equal and their records are not.
	HasOtherRecord bool `json:"has_other_record,omitempty"`
}

func summarizeEntry(entry *verdicts.Entry) entrySummary {
	summary := entrySummary{ID: entry.ID, Index: entry.Index, Log: entry.Log, Time: entry.Time, Explanation: entry.Explanation, CoveredBy: entry.CoveredBy}
	if entry.Verdict != nil {
		summary.Epoch, summary.Outcome = entry.Verdict.Epoch, entry.Verdict.Outcome
		return summary
	}
	summary.Number, summary.Evidence = entry.Conviction.Number, entry.Conviction.Evidence.Kind()
	served, current := entry.Conviction.Evidence.Observations()
	if served != nil {
		summary.Key, summary.ServedVersion = served.Key, new(served.Record().GetVersion())
	}
	if current != nil {
		summary.CurrentVersion = new(current.Record().GetVersion())
	}
	summary.HasOtherRecord = served != nil && current != nil && *summary.ServedVersion == *summary.CurrentVersion && served.Contradicts(current)
	return summary
}

// summarizeRecords takes records in ledger order.
func summarizeRecords(records []record) []entrySummary {
	copies := make([]*verdicts.Entry, len(records))
	for index, known := range records {
		copies[index] = new(*known.Entry)
	}
	verdicts.SetCoveredBy(copies)
	summaries := make([]entrySummary, len(copies))
	for index, entry := range copies {
		summaries[index] = summarizeEntry(entry)
	}
	return summaries
}
