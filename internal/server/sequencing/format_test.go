package sequencing

import (
	"bytes"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/formattest"
	"github.com/tallyrod/tallyrod/internal/store/valueref"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

func TestFormatsMatchTheirFixture(t *testing.T) {
	plain, referencing := formattest.NewSample[Submission](), formattest.NewSample[Submission]()
	plain.References, referencing.References[0].WriteIndex = nil, 0
	formattest.CompareWithFixture(t, map[string]any{"batch": formattest.NewSample[encodedBatch](), "submission": plain.Encode(), "submission with references": referencing.Encode()})
	formattest.RequireLeadingVersion(t, new(encodedBatch))
}

func FuzzSubmissionDecoding(f *testing.F) {
	valid := (&Submission{Writes: []protocol.WriteWithValue{{Value: []byte("value")}}}).Encode()
	f.Add(valid)
	f.Add((&Submission{Writes: make([]protocol.WriteWithValue, 1), References: make([]valueref.Reference, 1)}).Encode())
	f.Add(wire.Encode(&encodedBatch{Submissions: [][]byte{valid}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if decoded := new(Submission); decoded.decode(data) == nil && !bytes.Equal(decoded.Encode(), data) {
			t.Error("submission has two encodings")
		}
		if decoded := new(encodedBatch); wire.Decode(data, decoded) == nil && !bytes.Equal(wire.Encode(decoded), data) {
			t.Error("batch has two encodings")
		}
	})
}
