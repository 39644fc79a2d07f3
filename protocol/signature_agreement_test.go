package protocol_test

import (
	"bytes"
	"crypto/sha512"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"github.com/tallyrod/tallyrod/protocol"
)

// craftedSignature has a validity under ZIP-215 that follows from its construction.
type craftedSignature struct {
	key       protocol.PublicKey
	message   []byte
	signature protocol.Signature
	isValid   bool
}

// drawPoint returns a multiple of the base point, a third of the time zero, and an encoding of that point plus one of small order.
func drawPoint(random *rand.Rand) (multiple *scalar.Scalar, encoded [32]byte) {
	multiple = scalar.New()
	if random.IntN(3) > 0 {
		multiple.Invert(scalar.NewFromUint64(random.Uint64() | 1))
	}
	point := curve.NewEdwardsPoint().MulBasepoint(curve.ED25519_BASEPOINT_TABLE, multiple)
	encoded = *curve.NewCompressedEdwardsY().SetEdwardsPoint(point.Add(point, curve.EIGHT_TORSION[random.IntN(8)]))
	if isSmall := bytes.Count(encoded[1:31], []byte{0}) == 30; isSmall && random.IntN(2) == 0 { // y is 0 or 1, and becomes y+p
		copy(encoded[1:31], bytes.Repeat([]byte{0xff}, 30))
		encoded[0], encoded[31] = encoded[0]+0xed, encoded[31]|0x7f
	}
	if multiple.Equal(scalar.New()) == 1 && random.IntN(2) == 0 {
		encoded[31] ^= 0x80 // negates the point, or is a sign on x = 0
	}
	return multiple, encoded
}

func craftSignature(random *rand.Rand, isValid bool) craftedSignature {
	secret, key := drawPoint(random)
	nonce, commitment := drawPoint(random)
	crafted := craftedSignature{key: key, message: []byte{byte(random.Uint32())}, isValid: isValid}
	digest := sha512.Sum512(slices.Concat(commitment[:], key[:], crafted.message))
	response, _ := scalar.NewFromBytesModOrderWide(digest[:])
	response.Add(response.Mul(response, secret), nonce)
	copy(crafted.signature[:], commitment[:])
	_ = response.ToBytes(crafted.signature[32:])
	if isValid {
		return crafted
	}
	notAPoint := protocol.PublicKey{2}
	switch encoded := crafted.signature[32:]; random.IntN(4) {
	case 0:
		_ = response.Add(response, scalar.One()).ToBytes(encoded)
	case 1: // the same scalar, unreduced
		order, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
		slices.Reverse(encoded)
		slices.Reverse(order.Add(order, new(big.Int).SetBytes(encoded)).FillBytes(encoded))
	case 2:
		crafted.key = notAPoint
	case 3:
		copy(crafted.signature[:], notAPoint[:])
	}
	return crafted
}

// A write that the server accepts and an auditor refuses would convict an honest server.
func TestEveryVerifierFollowsZIP215(t *testing.T) {
	random, cache := rand.New(rand.NewPCG(215, 0)), protocol.NewSignatureCache(1<<10)
	var batch protocol.SignatureBatch
	// The library changes its algorithm at 94 and 95 signatures, and its window at 250 and 400.
	for _, count := range []int{1, 2, 3, 93, 94, 95, 256, 511} {
		for _, invalidCount := range []int{0, 1, 1, 1 + count/4} {
			signatures, expected := make([]craftedSignature, count), make([]bool, count)
			for rank, index := range random.Perm(count) {
				next := craftSignature(random, rank >= invalidCount)
				signatures[index], expected[index] = next, next.isValid
				if next.key.Verify(next.message, next.signature) != next.isValid || cache.Verify(next.key, next.message, next.signature) != next.isValid {
					t.Fatalf("Verify or the cache misjudges %+v", next)
				}
			}
			for _, recurringPercent := range []int{0, 50, 100} {
				for _, next := range signatures {
					if random.IntN(100) < recurringPercent {
						batch.AddRecurring(next.key, next.message, next.signature)
					} else {
						batch.Add(next.key, next.message, next.signature)
					}
				}
				if actual := batch.Verify(); !slices.Equal(actual, expected) {
					t.Fatalf("batch of %d with %d%% recurring keys returned %v; expected %v", count, recurringPercent, actual, expected)
				}
			}
		}
	}
}
