package main

import (
	"os/exec"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

func TestLongEveryShardKeepsRunningAfterAConviction(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	d := newTestDirectory(t)
	d.writeInputFile("scenario.yaml", []byte(`
duration: 8s
ledger: {block_interval: 200ms}
keys: {count: 100}
publishers: {count: 4, writes_per_second: 10}
readers: {count: 400, reads_per_second: 60, session_duration: 20s, attest: on_close, connections: independent}
cheats:
  - {at: 1s, kind: stale_read, target: revoked_key}
`))
	// The descriptor limit makes it start a second load process.
	command := d.newCommand("simulate scenario.yaml --output-directory output")
	shell, err := exec.LookPath("sh")
	d.expectNoError(err)
	command.Path, command.Args = shell, append([]string{"sh", "-c", `ulimit -n 1200 && exec "$0" "$@"`, command.Path}, command.Args[1:]...)
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%v:\n%s", err, output)
	}
}
