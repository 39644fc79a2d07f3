package verify_test

import (
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/formattest"
	"github.com/tallyrod/tallyrod/verify"
)

func TestFormatsMatchTheirFixture(t *testing.T) {
	formattest.CompareWithFixture(t, map[string]any{"verdict file": formattest.NewSample[verify.File](), "attestation file": formattest.NewSample[verify.AttestationFile]()})
	_, err := verify.Check(nil, []byte(`{"format_version": 2}`))
	formattest.RequireVersionError(t, err)
	_, err = verify.CheckAttestation(nil, []byte(`{"format_version": 2}`))
	formattest.RequireVersionError(t, err)
}
