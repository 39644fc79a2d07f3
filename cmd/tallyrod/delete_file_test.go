package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

func TestDeleteFileResumesAndNamesMissingKeys(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	d := newTestDirectory(t)
	d.startDevnet(smallDevnetFlags)
	var records, keys []string
	for index := range 300 {
		keys = append(keys, fmt.Sprintf("demo/key %d", index))
		records = append(records, fmt.Sprintf(`{"key": %q, "value": "live"}`, keys[index]))
	}
	d.saveFile("keys.jsonl", strings.Join(records, "\n"))
	d.runCommand("import keys.jsonl")

	for input, expected := range map[string]string{"demo/key 0\ndemo/key 1 \n": "line 2", "demo/key 0\n\ndemo/\x01": "line 3", "\r\n": "no keys"} {
		_, message := d.runWithCode(exitUsage, input, "delete --file -")
		d.expectContains(message, expected)
	}
	for _, arguments := range []string{"delete", "delete demo/key --file -", "delete --file absent.txt"} {
		d.runWithCode(exitUsage, "demo/key 0", arguments)
	}
	d.expectContains(d.runCommand("import keys.jsonl --dry-run"), "300 unchanged")

	d.runWithCode(0, strings.Join(keys[:100], "\n"), "delete --file - --wait receipted")
	d.saveFile("keys.txt", "\ufeff"+strings.Join(keys[:299], "\r\n")+"\r\n\r\ndemo/key 0\r\ndemo/misspelled")
	for range 2 {
		output, message := d.runWithCode(exitFailure, "", "delete --file keys.txt")
		d.expectContains(output, "299 keys deleted")
		d.expectContains(output, "saved")
		d.expectContains(message, `["demo/misspelled"]`)
	}
	d.expectContains(d.runCommand("import keys.jsonl --dry-run"), "299 keys would be written, 1 unchanged")
	d.expectContains(d.runCommand("delete --file keys.txt --allow-missing --wait receipted"), "300 keys deleted")
}
