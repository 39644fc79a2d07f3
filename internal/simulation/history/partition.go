package history

import (
	"cmp"
	"encoding/binary"
	"hash/maphash"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	partitionCount = 256
	// chunkLength is the number of rows in one allocation. Appending to chunks
	// never copies earlier rows, which would stall the clients being recorded.
	chunkLength = 1024
)

var (
	partitionSeed = maphash.MakeSeed()

	outcomes    = []Outcome{OutcomeOK, OutcomeConflict, OutcomeRejected, OutcomeUnknown}
	phases      = []Phase{PhaseLoad, PhasePreload, PhaseExtra, PhaseReadBack}
	writeStates = []client.WriteState{
		client.WritePending, client.WriteReceipted, client.WriteSaved,
		client.WriteDropped, client.WriteFailed, client.WriteSuperseded, client.WriteWithdrawn,
	}
)

// OperationRow is an [Operation] in 56 bytes that hold no pointer.
type OperationRow struct {
	Invoked, Returned Time
	// ValueDigest is 64 bits of the value hash, and 0 for no value.
	ValueDigest uint64
	LogSize     uint64
	Client      ClientID
	Version     uint32
	Number      uint32
	keyIndex    uint32
	delayMicros uint32
	Clock       uint16
	IsWrite     bool
	// flags holds the indexes in outcomes and in phases, confirmedFlag and savedFlag.
	flags uint8
}

// Layout of OperationRow.flags.
const (
	indexMask     = 0b11
	phaseShift    = 2
	confirmedFlag = 1 << 4
	savedFlag     = 1 << 5
)

// GetOutcome returns the operation's outcome.
func (r *OperationRow) GetOutcome() Outcome { return outcomes[r.flags&indexMask] }

// IsOK reports whether the outcome is OutcomeOK.
func (r *OperationRow) IsOK() bool { return r.flags&indexMask == 0 }

// IsConfirmed reports whether the call returned a confirmed result.
func (r *OperationRow) IsConfirmed() bool { return r.flags&confirmedFlag != 0 }

// IsSaved reports whether the call returned a saved write.
func (r *OperationRow) IsSaved() bool { return r.flags&savedFlag != 0 }

// GetPhase returns the operation's phase.
func (r *OperationRow) GetPhase() Phase { return phases[r.flags>>phaseShift&indexMask] }

// GetScheduled returns the scheduled send time, from which latency is measured.
func (r *OperationRow) GetScheduled() Time {
	return r.Invoked - time.Duration(r.delayMicros)*time.Microsecond
}

// StatusRow is a [WriteStatus] in 56 bytes that hold no pointer.
type StatusRow struct {
	Observed    Time
	LogSize     uint64
	valueDigest uint64
	logDigest   uint64
	idDigest    uint64
	Client      ClientID
	Version     uint32
	keyIndex    uint32
	state       uint8
}

// GetState returns the state that the write entered.
func (r *StatusRow) GetState() client.WriteState { return writeStates[r.state] }

// partition holds the rows of the keys that hash to it.
type partition struct {
	mutex      sync.Mutex
	keys       []string
	keyIndexes map[string]uint32
	operations [][]OperationRow
	statuses   [][]StatusRow
	// unfinishedWrites has the position in operations of each write with an OperationID.
	unfinishedWrites map[writeID]int
}

// lockPartition returns the locked partition of key, and the key's index in it.
func (h *History) lockPartition(key string) (*partition, uint32) {
	p := &h.partitions[maphash.String(partitionSeed, key)%partitionCount]
	p.mutex.Lock()
	index, found := p.keyIndexes[key]
	if !found {
		if p.keyIndexes == nil {
			p.keyIndexes = map[string]uint32{}
		}
		index = uint32(len(p.keys))
		p.keys, p.keyIndexes[key] = append(p.keys, key), index
	}
	return p, index
}

func appendRow[R any](chunks [][]R, row R) [][]R {
	switch {
	case len(chunks) == 0:
		return [][]R{{row}}
	case len(chunks[len(chunks)-1]) >= chunkLength:
		chunks = append(chunks, make([]R, 0, chunkLength))
	}
	chunks[len(chunks)-1] = append(chunks[len(chunks)-1], row)
	return chunks
}

// digestHash folds every bit of hash into a number that is 0 only for nil.
func digestHash(hash *protocol.Hash) (digest uint64) {
	if hash == nil {
		return 0
	}
	for offset := 0; offset < len(hash); offset += 8 {
		digest = digest*1_000_003 + binary.LittleEndian.Uint64(hash[offset:])
	}
	return max(digest, 1)
}

func (o *Operation) addTo(h *History, offset Time) {
	row := OperationRow{
		Invoked: o.Invoked + offset, Returned: o.Returned + offset, Client: o.Client, Version: o.Version,
		Number: o.Number, delayMicros: uint32(max(0, o.Delay.Microseconds())), IsWrite: o.IsWrite, ValueDigest: digestHash(o.ValueHash),
		Clock: o.Clock, LogSize: o.LogSize, flags: uint8(slices.Index(outcomes, o.Outcome) | slices.Index(phases, o.Phase)<<phaseShift),
	}
	if o.IsConfirmed {
		row.flags |= confirmedFlag
	}
	if o.IsSaved {
		row.flags |= savedFlag
	}
	p, keyIndex := h.lockPartition(o.Key)
	defer p.mutex.Unlock()
	row.keyIndex = keyIndex
	p.operations = appendRow(p.operations, row)
	p.indexUnfinishedWrite(&row, o.OperationID)
}

// IsInLog reports whether log is the [WriteStatus.Log] of the row.
func (r *StatusRow) IsInLog(log protocol.Hash) bool { return r.logDigest == digestHash(&log) }

func (s *WriteStatus) addTo(h *History, offset Time) {
	p, keyIndex := h.lockPartition(s.Key)
	defer p.mutex.Unlock()
	p.statuses = appendRow(p.statuses, StatusRow{
		Observed: s.Observed + offset, LogSize: s.LogSize, Client: s.Client, Version: s.Version,
		valueDigest: digestHash(s.ValueHash), logDigest: digestHash(&s.Log), idDigest: digestOperationID(s.OperationID),
		keyIndex: keyIndex, state: uint8(slices.Index(writeStates, s.State)),
	})
}

// KeyHistory is everything that was recorded about one key. Both lists are in
// ascending order of Version, and in order of recording within a version.
type KeyHistory struct {
	Key        string
	Operations []OperationRow
	Statuses   []StatusRow
}

// VisitKeys calls visit once for each key, on all cores. Each goroutine passes
// its own state, which starts as the zero value; VisitKeys returns those states.
// visit must not retain the lists.
func VisitKeys[S any](h *History, visit func(state *S, key KeyHistory)) []*S {
	states := make([]*S, runtime.GOMAXPROCS(0))
	var nextPartition atomic.Int32
	var workers sync.WaitGroup
	for worker := range states {
		states[worker] = new(S)
		workers.Go(func() {
			for index := nextPartition.Add(1) - 1; index < partitionCount; index = nextPartition.Add(1) - 1 {
				p := &h.partitions[index]
				p.updateWriteVersions()
				operations := groupRows(p.operations, len(p.keys), func(row *OperationRow) (uint32, uint32) { return row.keyIndex, row.Version })
				statuses := groupRows(p.statuses, len(p.keys), func(row *StatusRow) (uint32, uint32) { return row.keyIndex, row.Version })
				for keyIndex, key := range p.keys {
					visit(states[worker], KeyHistory{Key: key, Operations: operations[keyIndex], Statuses: statuses[keyIndex]})
				}
			}
		})
	}
	workers.Wait()
	return states
}

// groupRows copies rows into one list per key with a counting sort, and sorts each list by version.
func groupRows[R any](chunks [][]R, keyCount int, getPosition func(*R) (keyIndex, version uint32)) [][]R {
	type sortKey struct{ version, rowIndex uint32 }
	ends := make([]int, keyCount+1)
	for _, chunk := range chunks {
		for index := range chunk {
			keyIndex, _ := getPosition(&chunk[index])
			ends[keyIndex+1]++
		}
	}
	for keyIndex := range keyCount {
		ends[keyIndex+1] += ends[keyIndex]
	}
	order := make([]sortKey, ends[keyCount])
	for chunkIndex, chunk := range chunks {
		for index := range chunk {
			keyIndex, version := getPosition(&chunk[index])
			order[ends[keyIndex]] = sortKey{version, uint32(chunkIndex*chunkLength + index)}
			ends[keyIndex]++
		}
	}
	rows, groups, start := make([]R, len(order)), make([][]R, keyCount), 0
	for keyIndex, end := range ends[:keyCount] {
		slices.SortFunc(order[start:end], func(left, right sortKey) int {
			return cmp.Or(cmp.Compare(left.version, right.version), cmp.Compare(left.rowIndex, right.rowIndex))
		})
		for index := start; index < end; index++ {
			rows[index] = chunks[order[index].rowIndex/chunkLength][order[index].rowIndex%chunkLength]
		}
		groups[keyIndex], start = rows[start:end:end], end
	}
	return groups
}

// FindStatus returns the earliest report that write entered state, or nil. A
// report that names no client matches any write of its version.
func (k *KeyHistory) FindStatus(write *OperationRow, state client.WriteState) *StatusRow {
	var earliest *StatusRow
	index, _ := slices.BinarySearchFunc(k.Statuses, write.Version, func(row StatusRow, version uint32) int { return cmp.Compare(row.Version, version) })
	for ; index < len(k.Statuses) && k.Statuses[index].Version == write.Version; index++ {
		status := &k.Statuses[index]
		if status.GetState() == state && (status.Client == 0 || status.Client == write.Client && status.valueDigest == write.ValueDigest) &&
			(earliest == nil || status.Observed < earliest.Observed) {
			earliest = status
		}
	}
	return earliest
}
