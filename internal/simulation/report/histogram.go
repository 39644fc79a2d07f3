package report

import (
	"math"
	"math/bits"
)

// precisionBits gives each power of two 256 buckets, so a bucket is at most 0.4% wide.
const precisionBits = 8

// histogram counts non-negative integers in log-linear buckets. The zero value is empty.
type histogram struct {
	counts     [(64 - precisionBits) << precisionBits]uint64
	totalCount uint64
	maxValue   int64
}

// add counts value, or 0 if it is negative.
func (h *histogram) add(value int64) {
	value = max(0, value)
	shift := max(0, bits.Len64(uint64(value))-precisionBits-1)
	h.counts[shift<<precisionBits+int(value>>shift)]++
	h.totalCount++
	h.maxValue = max(h.maxValue, value)
}

func (h *histogram) merge(other *histogram) {
	for index, count := range other.counts[:] {
		h.counts[index] += count
	}
	h.totalCount += other.totalCount
	h.maxValue = max(h.maxValue, other.maxValue)
}

// getQuantile returns the largest value in the bucket of the nearest-rank quantile.
func (h *histogram) getQuantile(quantile float64) int64 {
	rank, seenCount := uint64(math.Ceil(quantile*float64(h.totalCount))), uint64(0)
	for index, count := range h.counts[:] {
		if seenCount += count; seenCount >= rank {
			shift := max(0, index>>precisionBits-1)
			return min(h.maxValue, int64(index-shift<<precisionBits+1)<<shift-1)
		}
	}
	return h.maxValue
}

// summarize returns the distribution of the values divided by unit.
func (h *histogram) summarize(unit float64) Distribution {
	scale := func(value int64) float64 { return math.Round(float64(value)/unit*1000) / 1000 }
	return Distribution{
		Count: h.totalCount, P50: scale(h.getQuantile(0.5)), P99: scale(h.getQuantile(0.99)),
		P999: scale(h.getQuantile(0.999)), Max: scale(h.maxValue),
	}
}
