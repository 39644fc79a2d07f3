package deployment

import (
	"bytes"
	"os"
	"reflect"
	"testing"

	"github.com/goccy/go-yaml"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/aggregator"
	"github.com/tallyrod/tallyrod/internal/ledger"
	"github.com/tallyrod/tallyrod/internal/server"
	"github.com/tallyrod/tallyrod/internal/simulation/formattest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

// The fixture pins the fields of the first release. Later releases may add optional ones.
func TestFormatsMatchTheirFixture(t *testing.T) {
	formats := map[string]any{
		DescriptionFileName: formattest.NewSample[Description](), ClientFileName: formattest.NewSample[client.Config](),
		"validator": formattest.NewSample[ledger.Config](), "server": formattest.NewSample[server.Config](), "aggregator": formattest.NewSample[aggregator.Config](),
	}
	fixture, err := os.ReadFile("testdata/formats.txt")
	testutil.RequireNoError(t, err)
	var releasedDocuments map[string]string
	testutil.RequireNoError(t, yaml.Unmarshal(fixture, &releasedDocuments))
	for name, config := range formats {
		document, err := yaml.MarshalWithOptions(config, yaml.Flow(true))
		testutil.RequireNoError(t, err)
		var actual, expected any
		testutil.RequireNoError(t, yaml.Unmarshal(bytes.ReplaceAll(document, []byte(`"`), nil), &actual))
		testutil.RequireNoError(t, yaml.Unmarshal([]byte(releasedDocuments[name]), &expected))
		if removeLaterFields(actual, expected); !reflect.DeepEqual(actual, expected) {
			t.Errorf("the released fields of %s are %v; expected %v", name, actual, expected)
		}
	}
}

// removeLaterFields deletes from current, at any depth, the keys that released does not have.
func removeLaterFields(current, released any) {
	switch released := released.(type) {
	case map[string]any:
		fields, _ := current.(map[string]any)
		for key, value := range fields {
			if removeLaterFields(value, released[key]); released[key] == nil {
				delete(fields, key)
			}
		}
	case []any:
		elements, _ := current.([]any)
		for index := range min(len(elements), len(released)) {
			removeLaterFields(elements[index], released[index])
		}
	}
}
