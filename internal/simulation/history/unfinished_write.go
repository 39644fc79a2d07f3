package history

import (
	"hash/maphash"

	"github.com/tallyrod/tallyrod/protocol"
)

// writeID identifies a write within a partition, whichever version it has.
type writeID struct {
	client                ClientID
	keyIndex              uint32
	valueDigest, idDigest uint64
}

func digestOperationID(id protocol.OperationID) uint64 { return maphash.Comparable(partitionSeed, id) }

// indexUnfinishedWrite takes the last row of p. A call that succeeded or proved a conflict has fixed its version.
func (p *partition) indexUnfinishedWrite(row *OperationRow, id protocol.OperationID) {
	if !row.IsWrite || row.IsOK() || row.GetOutcome() == OutcomeConflict || id == (protocol.OperationID{}) {
		return
	}
	if p.unfinishedWrites == nil {
		p.unfinishedWrites = map[writeID]int{}
	}
	lastChunk := len(p.operations) - 1
	p.unfinishedWrites[writeID{row.Client, row.keyIndex, row.ValueDigest, digestOperationID(id)}] = lastChunk*chunkLength + len(p.operations[lastChunk]) - 1
}

// updateWriteVersions gives each unfinished write the version of its last status, and then forgets those writes.
func (p *partition) updateWriteVersions() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.unfinishedWrites) == 0 {
		return
	}
	lastStatuses := map[int]*StatusRow{}
	for _, chunk := range p.statuses {
		for index := range chunk {
			status := &chunk[index]
			position, found := p.unfinishedWrites[writeID{status.Client, status.keyIndex, status.valueDigest, status.idDigest}]
			if last := lastStatuses[position]; found && (last == nil || last.Observed <= status.Observed) {
				lastStatuses[position] = status
			}
		}
	}
	for position, status := range lastStatuses {
		p.operations[position/chunkLength][position%chunkLength].Version = status.Version
	}
	p.unfinishedWrites = nil
}
