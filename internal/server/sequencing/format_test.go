package sequencing

import (
	"bytes"
	"testing"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/internal/simulation/formattest"
	"github.com/tallyrod/tallyrod/internal/store/valueref"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

func TestFormatsMatchTheirFixture(t *testing.T) {
	plain, referencing := formattest.NewSample[Submission](), formattest.NewSample[Submission]()
	plain.References, referencing.References[0].WriteIndex = nil, 0
	batch, firstBatch := formattest.NewSample[encodedBatch](), formattest.NewSample[encodedBatch]()
	firstBatch.FormatVersion, batch.FormatVersion = 1, 2
	certified := formattest.NewSample[Submission]()
	certified.References[0].WriteIndex, certified.References[0].Certificate = 0, wire.Encode(formattest.NewSample[api.Certificate]())
	formattest.CompareWithFixture(t, map[string]any{
		"batch": firstBatch, "batch of version 2": batch, "batch of version 3": formattest.NewSample[encodedBatch](),
		"submission": plain.Encode(), "submission with references": referencing.Encode(), "submission with certificates": certified.Encode(),
	})
	for version, isSupported := range []bool{false, true, true, true, false} {
		if _, err := DecodeBatch([]byte{byte(version), 0, 0}); (err == nil) != isSupported {
			t.Errorf("a batch of format version %d has error %v; expected support %t", version, err, isSupported)
		}
	}
}

func FuzzSubmissionDecoding(f *testing.F) {
	valid := (&Submission{Writes: []protocol.WriteWithValue{{Value: []byte("value")}}}).Encode()
	f.Add(valid)
	f.Add((&Submission{Writes: make([]protocol.WriteWithValue, 1), References: make([]valueref.Reference, 1)}).Encode())
	f.Add((&Submission{Writes: make([]protocol.WriteWithValue, 1), References: []valueref.Reference{{Certificate: []byte{1}}}}).Encode())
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
