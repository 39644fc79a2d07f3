package sequencing

import (
	"hash/maphash"
	"slices"
	"time"
)

// The leader sends each write to several replicas, so its uplink can be much slower than the arrival of writes.
// If it proposed them all, every request would time out behind the backlog, and the retries would sustain it.
const (
	// maxUnappliedBytes of writes are proposed at a time, or one submission more. Reads and forced deletions never wait for them.
	maxUnappliedBytes = 2 << 20
	// maxWindowWait leaves a submission that is proposed the other half of its origin's timeout.
	maxWindowWait = RequestTimeout / 2
	// maxTotalWait applies to all copies of a submission, so that none is proposed after its origin's timeout.
	maxTotalWait = RequestTimeout * 7 / 8
)

// proposalWindow holds a leader's submissions back until earlier ones are applied and the pacer admits them, and drops repeated and late ones.
// Their origins then time out, so only latency and goodput depend on it. The zero value is empty.
type proposalWindow struct {
	// known has the fingerprint of each element of recent, which are the latest submissions with writes.
	known  map[uint64]*knownSubmission
	recent []recentSubmission
	// waiting has the small submissions first, by size. The others, and unapplied, are in order of arrival.
	waiting   []waitingSubmission
	unapplied []unappliedWrites
}

type knownSubmission struct {
	// isDropped says that no copy waits or was proposed. Another may then wait until finalDeadline.
	isDropped     bool
	finalDeadline time.Duration
}

type recentSubmission struct {
	fingerprint uint64
	expiry      time.Duration
}

type waitingSubmission struct {
	encoded  []byte
	volume   writeVolume
	deadline time.Duration
	known    *knownSubmission
}

type writeVolume struct{ writeCount, byteCount int }

func (v *writeVolume) add(other writeVolume) {
	v.writeCount, v.byteCount = v.writeCount+other.writeCount, v.byteCount+other.byteCount
}

func (v writeVolume) countPacedWrites() int { return max(v.writeCount, v.byteCount/pacedWriteBytes) }

// unappliedWrites are those of one round. They expire because Raft can drop a proposal.
type unappliedWrites struct {
	writeVolume
	encodedBytes    int
	timestampMillis uint64
	time, expiry    time.Duration
}

// fingerprintSeed affects no result, because only the equality of fingerprints is used.
var fingerprintSeed = maphash.MakeSeed()

// admit adds arrivals to the window. It returns the submissions to propose at now, and the size of those that it drops.
func (w *proposalWindow) admit(now time.Duration, timestampMillis uint64, arrivals [][]byte, pacer *pacer) (admitted [][]byte, droppedBytes int) {
	for ; len(w.recent) > 0 && now > w.recent[0].expiry; w.recent = w.recent[1:] {
		delete(w.known, w.recent[0].fingerprint)
	}
	for _, encoded := range arrivals {
		if !hasWrites(encoded) || isForced(encoded) {
			admitted = append(admitted, encoded)
		} else if known := w.addFingerprint(now, encoded); known != nil {
			w.waiting = append(w.waiting, waitingSubmission{encoded, measureSubmission(encoded), min(now+maxWindowWait+getTransferTime(len(encoded)), known.finalDeadline), known})
		} else {
			droppedBytes += len(encoded)
		}
	}
	slices.SortStableFunc(w.waiting, func(a, b waitingSubmission) int {
		return min(a.volume.countPacedWrites(), maxSmallWrites+1) - min(b.volume.countPacedWrites(), maxSmallWrites+1)
	})
	unapplied, unappliedBytes := w.sumUnapplied(now)
	added, addedBytes := writeVolume{}, 0
	pacer.startRound(now, unapplied)
	w.waiting = slices.DeleteFunc(w.waiting, func(next waitingSubmission) bool {
		switch {
		case now > next.deadline:
			next.known.isDropped = true
			droppedBytes += len(next.encoded)
		case unappliedBytes+addedBytes < maxUnappliedBytes && pacer.admit(next.volume):
			admitted = append(admitted, next.encoded)
			added.add(next.volume)
			addedBytes += len(next.encoded)
		default:
			return false
		}
		return true
	})
	if added.byteCount > 0 {
		w.unapplied = append(w.unapplied, unappliedWrites{added, addedBytes, timestampMillis, now, now + GetRequestTimeout(addedBytes)})
	}
	return admitted, droppedBytes
}

// addFingerprint returns nil if a copy of encoded waits or was proposed. It hashes the content, so a damaged copy does not suppress an intact one.
func (w *proposalWindow) addFingerprint(now time.Duration, encoded []byte) *knownSubmission {
	fingerprint := maphash.Bytes(fingerprintSeed, encoded)
	if known := w.known[fingerprint]; known != nil {
		if !known.isDropped {
			return nil
		}
		known.isDropped = false
		return known
	}
	if w.known == nil {
		w.known = map[uint64]*knownSubmission{}
	}
	w.known[fingerprint] = &knownSubmission{finalDeadline: now + maxTotalWait + getTransferTime(len(encoded))}
	w.recent = append(w.recent, recentSubmission{fingerprint, now + GetRequestTimeout(len(encoded))})
	return w.known[fingerprint]
}

func (w *proposalWindow) sumUnapplied(now time.Duration) (total writeVolume, encodedBytes int) {
	w.unapplied = slices.DeleteFunc(w.unapplied, func(writes unappliedWrites) bool { return now > writes.expiry })
	for _, writes := range w.unapplied {
		total.add(writes.writeVolume)
		encodedBytes += writes.encodedBytes
	}
	return total, encodedBytes
}

// getLag returns the age of the oldest unapplied writes, or 0.
func (w *proposalWindow) getLag(now time.Duration) time.Duration {
	if len(w.unapplied) == 0 {
		return 0
	}
	return now - w.unapplied[0].time
}

// release frees the writes that were admitted up to the timestamp of an applied batch.
func (w *proposalWindow) release(timestampMillis uint64) {
	w.unapplied = slices.DeleteFunc(w.unapplied, func(writes unappliedWrites) bool { return writes.timestampMillis <= timestampMillis })
}

// reset empties the window for another term or leader, and returns the size of the submissions that it drops.
func (w *proposalWindow) reset() (droppedBytes int) {
	for _, next := range w.waiting {
		droppedBytes += len(next.encoded)
	}
	w.known, w.recent, w.waiting, w.unapplied = nil, nil, nil, nil
	return droppedBytes
}
