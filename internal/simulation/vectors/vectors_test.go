package vectors

import (
	"bytes"
	"encoding/json"
	"flag"
	"os"
	"slices"
	"testing"

	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const vectorsPath = "../../../sdk/typescript/test/vectors.json"

var shouldUpdate = flag.Bool("update", false, "rewrite "+vectorsPath)

// vector is one test case; sdk/typescript/test/vectors.ts declares the fields of each kind.
type vector map[string]any

func TestCommittedVectorsAreCurrent(t *testing.T) {
	expected := formatVectors([]section{
		{"signatures", buildSignatureVectors()}, {"keys", buildKeyVectors()}, {"ranges", buildRangeVectors()},
		{"reads", buildReadVectors()}, {"writes", buildWriteVectors()}, {"attestations", buildAttestationVectors()},
		{"observations", buildObservationVectors()}, {"evidence", buildEvidenceVectors()},
		{"genesisFiles", buildGenesisVectors()}, {"verdictFiles", buildVerdictFileVectors()}, {"valueProofs", buildValueProofVectors()}, {"contractStates", buildContractStateVectors()},
		{"confirmations", buildConfirmationVectors()}, {"reportAnswers", buildReportAnswerVectors()}, {"logStatuses", buildLogStatusVectors()},
		{"relayedAcknowledgments", buildRelayedAcknowledgmentVectors()}, {"relayedBoundaries", buildRelayedBoundaryVectors()},
		{"confirmedReads", buildConfirmedReadVectors()}, {"paddedReads", buildPaddedReadVectors()}, {"coveringEpochs", buildCoveringEpochVectors()},
	})
	if *shouldUpdate {
		if err := os.WriteFile(vectorsPath, expected, 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if committed, err := os.ReadFile(vectorsPath); err != nil || !bytes.Equal(committed, expected) {
		t.Fatalf("%s is stale (read error: %v); run this test with -update, then npm test in sdk/typescript", vectorsPath, err)
	}
}

type section struct {
	name    string
	vectors []vector
}

// formatVectors returns a JSON object with one vector on each line.
func formatVectors(sections []section) []byte {
	var formattedSections [][]byte
	for _, section := range sections {
		var lines [][]byte
		for _, vector := range section.vectors {
			lines = append(lines, must(json.Marshal(vector)))
		}
		formattedSections = append(formattedSections, slices.Concat([]byte(`"`+section.name+"\": [\n"), bytes.Join(lines, []byte(",\n")), []byte("\n]")))
	}
	return slices.Concat([]byte("{\n"), bytes.Join(formattedSections, []byte(",\n")), []byte("\n}\n"))
}

func encode(message wire.Message) protocol.Bytes { return wire.Encode(message) }

// verifyMessage records whether check accepts the encoding of message. For a valid one, it adds the
// bit positions, among the lowest and highest bit of each byte, whose inversion is accepted too.
func verifyMessage[T any, P wire.Pointer[T]](name string, message P, check func(P) error) vector {
	encoded := encode(message)
	isAccepted := func(data []byte) bool {
		decoded := P(new(T))
		return wire.Decode(data, decoded) == nil && check(decoded) == nil
	}
	acceptedFlips, isValid := []int{}, isAccepted(encoded)
	for offset := 0; isValid && offset < len(encoded); offset++ {
		for _, bit := range []int{0, 7} {
			flipped := slices.Clone(encoded)
			if flipped[offset] ^= 1 << bit; isAccepted(flipped) {
				acceptedFlips = append(acceptedFlips, 8*offset+bit)
			}
		}
	}
	return vector{"name": name, "message": encoded, "isValid": isValid, "acceptedFlips": acceptedFlips}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
