package report

import "time"

// maxGapDuration bounds the memory of a completionSet.
const maxGapDuration = 24 * time.Hour

// completionSet has one bit for each millisecond of the load in which an operation completed.
type completionSet struct {
	words      []uint64
	millisSpan int64
}

// add marks the millisecond at elapsed, unless it is outside a load of the given duration.
func (s *completionSet) add(elapsed, duration time.Duration) {
	if s.words == nil {
		s.millisSpan = min(max(0, duration), maxGapDuration).Milliseconds()
		s.words = make([]uint64, s.millisSpan/64+1)
	}
	if millis := elapsed.Milliseconds(); millis >= 0 && millis < s.millisSpan {
		s.words[millis/64] |= 1 << (millis % 64)
	}
}

func (s *completionSet) merge(other completionSet) {
	if s.words == nil {
		*s = other
		return
	}
	for index, word := range other.words {
		s.words[index] |= word
	}
}

// findLongestGap returns the longest run of milliseconds without a completion, or 0 for an empty set.
func (s *completionSet) findLongestGap() float64 {
	var longest, current int64
	for millis := range s.millisSpan {
		if current++; s.words[millis/64]&(1<<(millis%64)) != 0 {
			current = 0
		}
		longest = max(longest, current)
	}
	return float64(longest)
}
