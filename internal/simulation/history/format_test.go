package history

import (
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/formattest"
)

func TestFormatsMatchTheirFixture(t *testing.T) {
	formats := map[string]any{}
	for _, event := range []Event{
		formattest.NewSample[Run](), formattest.NewSample[Load](), formattest.NewSample[Operation](), formattest.NewSample[WriteStatus](), formattest.NewSample[Attestation](), formattest.NewSample[DirectPost](), formattest.NewSample[Abandonment](),
		formattest.NewSample[AttestationBurst](), formattest.NewSample[Verdict](), formattest.NewSample[Conviction](), formattest.NewSample[Commitment](), formattest.NewSample[LedgerStatus](), formattest.NewSample[Fault](), formattest.NewSample[Cheat](),
	} {
		formats[event.getType()] = event
	}
	formattest.CompareWithFixture(t, formats)
}
