package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/operations/transfer"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

func (c *ownerCluster) writeLines(name string, values map[string]string) {
	var content []byte
	for key, value := range values {
		line, err := json.Marshal(map[string]any{"key": key, "value_base64": []byte(value)})
		c.expectNoError(err)
		content = append(append(content, line...), '\n')
	}
	c.expectNoError(os.WriteFile(c.getPath(name), content, 0o644))
}

func TestImportAndExport(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startOwnerCluster(t, 0)
	values := map[string]string{"large": strings.Repeat("\x00\xff", 100_000)}
	for _, key := range []string{"a", "a/b", "A/b", "../../outside", "/absolute", "x//y", ".tallyrod/export.json", strings.Repeat("n", 300)} {
		values[key] = "value of " + key
	}
	for index := range 300 {
		values[fmt.Sprint("users/", index)] = fmt.Sprint(index)
	}
	c.writeLines("part.jsonl", map[string]string{"users/1": "1", "users/2": "outdated"})
	c.writeLines("all.jsonl", values)
	_, message := c.runWithCode(1, "", "import all.jsonl")
	c.expectContains(message, `does not start with "demo/"`)
	c.expectContains(c.runCommand("import part.jsonl --config owner.yaml --wait receipted"), "2 keys written, 0 unchanged")
	c.expectContains(c.runCommand("import all.jsonl --config owner.yaml"), fmt.Sprintf("%d keys written, 1 unchanged", len(values)-1))
	c.saveWrites("owner.yaml", client.Mutation{Key: "users/3", Delete: true})
	delete(values, "users/3")

	// The two counters are written in order, so one state has them equal or the first ahead by one.
	writer := c.openClient("client.yaml", client.Options{})
	writeCounters := func(count int) error {
		results := writer.WriteBatch(t.Context(), []client.Mutation{{Key: "demo/first", Value: fmt.Append(nil, count)}, {Key: "demo/second", Value: fmt.Append(nil, count)}})
		return errors.Join(results[0].Err, results[1].Err)
	}
	c.expectNoError(writeCounters(0))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var traffic errgroup.Group
	traffic.Go(func() (err error) {
		for count := 1; ctx.Err() == nil && err == nil; count++ {
			err = writeCounters(count)
		}
		return err
	})
	var manifest transfer.Manifest
	var exported struct{ Digest string }
	output := []byte(c.runCommand("export output/tree --json"))
	c.expectNoError(json.Unmarshal(output, &manifest))
	c.expectNoError(json.Unmarshal(output, &exported))
	cancel()
	c.expectNoError(traffic.Wait())
	if expected := int64(len(values) + 3); manifest.KeyCount != expected {
		t.Fatalf("export has %d keys; expected %d", manifest.KeyCount, expected)
	}
	if difference := c.readCounter("output/tree/demo/first") - c.readCounter("output/tree/demo/second"); difference != 0 && difference != 1 {
		t.Fatalf("the exported counters differ by %d; expected 0 or 1", difference)
	}
	c.runWithCode(2, "", "export output/tree")

	c.expectContains(c.runCommand("import output/tree --prefix demo/copy/ --digest "+exported.Digest), fmt.Sprintf("%d keys written, 0 unchanged", manifest.KeyCount))
	c.expectContains(c.runCommand("import output/tree --prefix demo/copy/ --digest "+exported.Digest), fmt.Sprintf("0 keys written, %d unchanged", manifest.KeyCount))
	for key, value := range values {
		c.expectItem(writer, "demo/copy/"+key, 1, value)
	}
	c.runCommand("export output/all-keys.jsonl")
	c.runWithCode(2, "", "export output/all-keys.jsonl")
	c.expectContains(c.runCommand("import output/all-keys.jsonl --config owner.yaml --allow-unverified"), fmt.Sprintf("0 keys written, %d unchanged", 2*manifest.KeyCount))
}

func (c *ownerCluster) readCounter(name string) (count int) {
	content, err := os.ReadFile(c.getPath(name))
	c.expectNoError(err)
	_, err = fmt.Sscan(string(content), &count)
	c.expectNoError(err)
	return count
}
