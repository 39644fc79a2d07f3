package verify_test

import (
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/formattest"
	"github.com/tallyrod/tallyrod/verify"
)

func TestFormatsMatchTheirFixture(t *testing.T) {
	withoutReceipt := formattest.NewSample[verify.AttestationFile]()
	withoutReceipt.Receipt = nil
	formattest.CompareWithFixture(t, map[string]any{
		"verdict file": formattest.NewSample[verify.File](), "attestation file": withoutReceipt, "attestation file receipt": formattest.NewSample[verify.OperationReceipt](),
	})
	_, err := verify.Check(nil, []byte(`{"format_version": 2}`))
	formattest.RequireVersionError(t, err)
	_, err = verify.CheckAttestation(nil, []byte(`{"format_version": 2}`))
	formattest.RequireVersionError(t, err)
}
