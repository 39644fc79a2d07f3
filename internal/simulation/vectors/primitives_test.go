package vectors

import (
	"crypto/sha512"
	"encoding/hex"
	"fmt"
	"math/big"
	"slices"
	"strings"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
)

// buildSignatureVectors covers the inputs on which Ed25519 verifiers disagree.
func buildSignatureVectors() (vectors []vector) {
	message := protocol.Bytes("message")
	addVector := func(name string, key, signature []byte) {
		publicKey := protocol.PublicKey(key)
		vectors = append(vectors, vector{
			"name": name, "publicKey": publicKey, "message": message, "signature": protocol.Bytes(signature),
			"isValid": publicKey.Verify(message, protocol.Signature(signature)), "isKeyValid": publicKey.Validate() == nil,
		})
	}
	var smallOrderPoints [][]byte
	for _, encoded := range []string{
		"01" + strings.Repeat("00", 31), "01" + strings.Repeat("00", 30) + "80", strings.Repeat("00", 32),
		"ec" + strings.Repeat("ff", 31), "ee" + strings.Repeat("ff", 30) + "7f",
	} {
		smallOrderPoints = append(smallOrderPoints, must(hex.DecodeString(encoded)))
	}
	smallOrderPoints = append(smallOrderPoints, must(curve.EIGHT_TORSION[1].MarshalBinary()))
	for keyIndex, key := range smallOrderPoints {
		for nonceIndex, nonce := range smallOrderPoints {
			addVector(fmt.Sprintf("small-order key %d, nonce %d", keyIndex, nonceIndex), key, slices.Concat(nonce, make([]byte, 32)))
		}
	}
	for torsionIndex := range 9 {
		key, signature := signWithTorsion(message, curve.EIGHT_TORSION[torsionIndex/3], curve.EIGHT_TORSION[torsionIndex%3])
		addVector(fmt.Sprint("torsion components ", torsionIndex), key, signature)
	}
	key, signature := signWithTorsion(message, curve.EIGHT_TORSION[0], curve.EIGHT_TORSION[0])
	addVector("unreduced scalar", key, slices.Concat(signature[:32], addGroupOrder(signature[32:])))
	addVector("another key", smallOrderPoints[0], signature)
	addVector("key off the curve", append([]byte{2}, make([]byte, 31)...), signature)
	return vectors
}

func signWithTorsion(message []byte, keyTorsion, nonceTorsion *curve.EdwardsPoint) (key, signature []byte) {
	encodePoint := func(multiple *scalar.Scalar, torsion *curve.EdwardsPoint) []byte {
		point := curve.NewEdwardsPoint().Mul(curve.ED25519_BASEPOINT_POINT, multiple)
		return must(point.Add(point, torsion).MarshalBinary())
	}
	secret, nonce := scalar.NewFromUint64(12345), scalar.NewFromUint64(67890)
	key, commitment := encodePoint(secret, keyTorsion), encodePoint(nonce, nonceTorsion)
	digest := sha512.Sum512(slices.Concat(commitment, key, message))
	response := must(scalar.NewFromBytesModOrderWide(digest[:]))
	response.Add(response.Mul(response, secret), nonce)
	return key, slices.Concat(commitment, must(response.MarshalBinary()))
}

func addGroupOrder(littleEndian []byte) []byte {
	order, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
	sum := slices.Clone(littleEndian)
	slices.Reverse(sum)
	order.Add(order, new(big.Int).SetBytes(sum)).FillBytes(sum)
	slices.Reverse(sum)
	return sum
}

func buildKeyVectors() (vectors []vector) {
	for _, key := range []string{
		"", "a", "acme/", "/a", "acme/a/b", "_publishers/acme", "_publishers", "\ufeffa/é€😀\ufffd\u0080", "a\x1f", "a\x7f", "a\xff/€\xe2\x82",
		"\xed\xa0\x80", "\xc0\x80", "\xf4\x90\x80\x80", "\U0001f480\x80", strings.Repeat("é", 512), strings.Repeat("é", 512) + "a",
	} {
		registrationKey, _ := protocol.GetRegistrationKey(key)
		vectors = append(vectors, vector{
			"bytes": protocol.Bytes(key), "json": key, "hash": protocol.HashKey(key),
			"isValid": protocol.ValidateKey(key) == nil, "registrationKey": protocol.Bytes(registrationKey),
		})
	}
	return vectors
}

// buildRangeVectors covers sizes beyond JavaScript's 32-bit operators, in a tree of equal leaves.
func buildRangeVectors() (vectors []vector) {
	readNode := func(node protocol.NodeID) (protocol.Hash, error) {
		hash := protocol.Hash(protocoltest.NewKey("leaf").Public())
		for range node.Level {
			hash = protocol.HashChildren(hash, hash)
		}
		return hash, nil
	}
	computeHead := func(size uint64) protocol.TreeHead {
		return (&protocol.Frontier{Size: size, Hashes: must(protocol.ProveRanges([]uint64{size}, readNode)).Hashes}).Head()
	}
	for _, cuts := range [][]uint64{{1}, {3, 4, 13}, {1<<31 + 1, 1<<32 + 5}, {1 << 40, protocol.MaxTreeSize}, {protocol.MaxTreeSize + 1}} {
		proof, head := must(protocol.ProveRanges(cuts, readNode)), computeHead(cuts[len(cuts)-1])
		judged := verifyMessage(fmt.Sprint("cuts ", cuts), &proof, func(proof *protocol.RangeProof) error {
			_, err := proof.Verify(head)
			return err
		})
		judged["head"], judged["firstPrefix"] = head, computeHead(cuts[0])
		vectors = append(vectors, judged)
	}
	return vectors
}
