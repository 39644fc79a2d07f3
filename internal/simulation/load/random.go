package load

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"strconv"

	"github.com/tallyrod/tallyrod/internal/simulation/scenario"
)

// stream names one use of the seed.
type stream uint64

const (
	streamClients stream = iota + 1
	streamPreload
	streamReads
	streamWrites
	streamSessions
)

// newRandom returns the generator of one element, such as a client or a shard, of a stream.
func newRandom(seed uint64, purpose stream, index int) *rand.Rand {
	return rand.New(rand.NewPCG(seed^uint64(purpose)<<56, uint64(index)))
}

// generateBytes returns byteCount incompressible bytes that seed determines.
func generateBytes(seed uint64, byteCount int) []byte {
	source, data := rand.NewPCG(seed, seed), make([]byte, 0, byteCount+8)
	for len(data) < byteCount {
		data = binary.LittleEndian.AppendUint64(data, source.Uint64())
	}
	return data[:byteCount]
}

// drawValueSize returns one of sizes, in proportion to its weight.
func drawValueSize(random *rand.Rand, sizes []scenario.ValueSize) int {
	var totalWeight float64
	for _, size := range sizes {
		totalWeight += size.Weight
	}
	remainingWeight := random.Float64() * totalWeight
	for _, size := range sizes {
		if remainingWeight -= size.Weight; remainingWeight < 0 {
			return size.Size
		}
	}
	return sizes[len(sizes)-1].Size
}

// zipf draws a rank r below count with a probability proportional to
// (r+1)^-exponent. rand.Zipf needs an exponent above 1, so this is the
// rejection-inversion method (Hörmann and Derflinger) in a form that holds for
// any exponent from 0, in constant time and memory.
type zipf struct {
	exponent, count float64
	// A uniform value between these two integrals is inverted to a rank.
	lowIntegral, highIntegral float64
}

func newZipf(exponent float64, count int) zipf {
	z := zipf{exponent: exponent, count: float64(count)}
	z.lowIntegral, z.highIntegral = z.integrate(1.5)-1, z.integrate(z.count+0.5)
	return z
}

// integrate returns the integral of t^-exponent from 1 to x.
func (z zipf) integrate(x float64) float64 {
	if z.exponent == 1 {
		return math.Log(x)
	}
	return math.Expm1((1-z.exponent)*math.Log(x)) / (1 - z.exponent)
}

func (z zipf) invertIntegral(integral float64) float64 {
	if z.exponent == 1 {
		return math.Exp(integral)
	}
	return math.Exp(math.Log1p(max(-1, integral*(1-z.exponent))) / (1 - z.exponent))
}

func (z zipf) drawRank(random *rand.Rand) int {
	for {
		integral := z.lowIntegral + random.Float64()*(z.highIntegral-z.lowIntegral)
		position := min(max(math.Round(z.invertIntegral(integral)), 1), z.count)
		if integral >= z.integrate(position+0.5)-math.Exp(-z.exponent*math.Log(position)) {
			return int(position) - 1
		}
	}
}

// keySpace names the keys. A key's index is its rank in popularity, and
// publisher p owns the indexes p, p+publisherCount, and so on.
type keySpace struct {
	prefix                   string
	keyCount, publisherCount int
}

func newKeySpace(s *scenario.Scenario) keySpace {
	return keySpace{keyCount: s.Keys.Count, publisherCount: min(s.Publishers.Count, s.Keys.Count)}
}

func formatPublisherName(publisher int) string { return "p" + strconv.Itoa(publisher) }

func (k keySpace) formatName(publisher int, infix string, number int) string {
	name := append(append(make([]byte, 0, 64), k.prefix...), 'p')
	name = append(strconv.AppendInt(name, int64(publisher), 10), infix...)
	return string(strconv.AppendInt(name, int64(number), 10))
}

// formatKey returns a key such as p1/k9. An index from keyCount on is never written.
func (k keySpace) formatKey(index int) string {
	return k.formatName(index%k.publisherCount, "/k", index)
}

// countKeys returns the number of keys that publisher owns.
func (k keySpace) countKeys(publisher int) int {
	return Shard{Index: publisher, Count: k.publisherCount}.countOwned(k.keyCount)
}
