package main

import (
	"os"
	"regexp"
	"testing"
)

func TestRestoreRefusesDirectoryWithoutUniqueName(t *testing.T) {
	t.Parallel()
	d := newTestDirectory(t)
	const hosts = "127.0.0.1,127.0.0.1,127.0.0.1"
	d.runCommand("init --name woodvale --output-directory . --validators 127.0.0.1," + hosts + " --servers " + hosts + " --aggregators 127.0.0.1," + hosts)
	genesis, err := os.ReadFile(d.getPath("genesis.json"))
	d.expectNoError(err)
	d.expectNoError(os.WriteFile(d.getPath("genesis.json"), regexp.MustCompile(`woodvale\.\w+`).ReplaceAll(genesis, []byte("woodvale")), 0o644))
	d.expectNoError(os.CopyFS(d.getPath("version1"), os.DirFS("../../internal/operations/transfer/testdata/version1")))
	_, message := d.runWithCode(2, "", "import version1/lines.jsonl --key-count 5 --config owner.yaml")
	d.expectContains(message, "anyone could submit that cluster's writes here")
}
