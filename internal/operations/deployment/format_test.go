package deployment

import (
	"strings"
	"testing"

	"github.com/goccy/go-yaml"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/aggregator"
	"github.com/tallyrod/tallyrod/internal/ledger"
	"github.com/tallyrod/tallyrod/internal/server"
	"github.com/tallyrod/tallyrod/internal/simulation/formattest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

func TestFormatsMatchTheirFixture(t *testing.T) {
	formats := map[string]any{
		DescriptionFileName: formattest.NewSample[Description](), ClientFileName: formattest.NewSample[client.Config](),
		"validator": formattest.NewSample[ledger.Config](), "server": formattest.NewSample[server.Config](), "aggregator": formattest.NewSample[aggregator.Config](),
	}
	for name, config := range formats {
		document, err := yaml.MarshalWithOptions(config, yaml.Flow(true))
		testutil.RequireNoError(t, err)
		formats[name] = strings.ReplaceAll(string(document), `"`, "")
	}
	formattest.CompareWithFixture(t, formats)
}
