package contract_test

import (
	"testing"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/simulation/formattest"
)

func TestFormatsMatchTheirFixture(t *testing.T) {
	formattest.CompareWithFixture(t, map[string]any{"state": formattest.NewSample[contract.State]()})
	formattest.RequireLeadingVersion(t, new(contract.State))
}
