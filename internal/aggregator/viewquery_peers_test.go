package aggregator

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyrod/tallyrod/protocol"
)

func TestCollectionPrefersCosignaturesThatExcludeNoRead(t *testing.T) {
	const earlierSize = 10
	for name, test := range map[string]struct {
		// minReadSizes are those of the peers that answer, 10 ms apart.
		minReadSizes, expectedSizes []uint64
		expectedDuration            time.Duration
	}{
		"no recent claim":         {[]uint64{earlierSize, 0, 0}, []uint64{0, earlierSize}, 20 * time.Millisecond},
		"an overstated claim":     {[]uint64{protocol.MaxTreeSize, 0, 0}, []uint64{0, 0}, 30 * time.Millisecond},
		"a claim and a peer down": {[]uint64{earlierSize + 1, 0}, []uint64{0, earlierSize + 1}, collectionTimeout / 2},
	} {
		synctest.Test(t, func(t *testing.T) {
			results, startTime := make(chan *protocol.Cosignature, 3), time.Now()
			for index, size := range test.minReadSizes {
				time.AfterFunc(time.Duration(index+1)*10*time.Millisecond, func() { results <- &protocol.Cosignature{MinReadSize: size} })
			}
			cosignatures, isComplete := selectCosignatures(results, 3, 2, earlierSize)
			hasSize := func(cosignature protocol.Cosignature, size uint64) bool { return cosignature.MinReadSize == size }
			if !isComplete || !slices.EqualFunc(cosignatures, test.expectedSizes, hasSize) || time.Since(startTime) != test.expectedDuration {
				t.Errorf("%s: the result is %v after %s; expected the sizes %v after %s", name, cosignatures, time.Since(startTime), test.expectedSizes, test.expectedDuration)
			}
		})
	}
}
