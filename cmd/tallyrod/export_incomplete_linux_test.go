package main

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallyrod/tallyrod/internal/store/follow"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

func TestExportOfMirrorWithGapNeedsFlag(t *testing.T) {
	t.Parallel()
	d, _ := extractReleasedDevnet(t, "testdata/released-migration.zip")
	paths, err := filepath.Glob(d.getPath("stopped-mirror/*/pending/*.page"))
	d.expectNoError(err)
	// The only page, which has version 2 of demo/key, now starts after the end of the store.
	var start uint64
	var entries protocol.EntriesResponse
	layout := protocol.Layout(func(c *wire.Codec) {
		c.Version(protocol.FormatVersion)
		c.Uint(&start)
		entries.Code(c)
	})
	encoded, err := os.ReadFile(paths[0])
	d.expectNoError(errors.Join(err, wire.Decode(encoded, layout)))
	page, err := follow.NewPage(start, entries)
	d.expectNoError(err)
	page, err = page.Slice(page.End.Size-1, page.End.Size)
	d.expectNoError(err)
	start, entries = page.Start.Size, page.EntriesResponse
	d.expectNoError(os.WriteFile(paths[0], wire.Encode(layout), 0o600))

	const arguments = "export backup --mirror-directory stopped-mirror --json"
	_, message := d.runWithCode(exitFailure, "", arguments)
	d.expectContains(message, "--allow-incomplete")
	if manifest := d.runCommand(arguments + " --allow-incomplete"); strings.Contains(manifest, "as_of") {
		t.Errorf("the manifest is %s; expected no as_of", manifest)
	}
	if content, err := os.ReadFile(d.getPath("backup/demo/key")); string(content) != "first" {
		t.Errorf("the export has value %q, error %v; expected the one before the gap", content, err)
	}
}
