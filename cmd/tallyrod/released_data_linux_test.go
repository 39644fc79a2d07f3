package main

import (
	"strings"
	"testing"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

// 6f73e8b wrote the fixture.
func TestDataOfTheSecondReleaseOpens(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	checkReleasedData(t, "testdata/second-release-devnet.zip")
}

// 34a6334 wrote the fixture, and stopped before its last two writes were saved.
func TestDataOfTheThirdReleaseOpens(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	d := checkReleasedData(t, "testdata/third-release-devnet.zip")
	for key, value := range map[string]string{"demo/unsaved": "unsaved", "demo/unsaved-large": strings.Repeat("fresh", 20_000)} {
		d.expectValue(key, value)
		d.expectContains(d.runCommand("status "+key+" --version 1"), "version 1: saved")
	}
	checkFormatUpgrade(d)
}

// 00d058a6 wrote the fixture, under an owner policy. Its nodes were killed while the servers refused a put and a deletion
// of publisher-state, and the aggregators enforced the deletion. The cursor in watch-state precedes the forced deletion of demo/forced.
func TestDataOfTheFourthReleaseOpens(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	d := checkReleasedData(t, "testdata/fourth-release-devnet.zip")
	d.saveFile("greeting", "hello")
	const verifyValue = "verify value-proof.json --genesis genesis.json --key demo/greeting --value greeting --max-age 876000h"
	_, refusal := d.runWithCode(exitFailure, "", verifyValue)
	d.expectContains(refusal, "does not show that the value is saved")
	d.expectContains(d.runCommand(verifyValue+" --allow-unsaved"), "The file is valid")
	d.runWithCode(exitFailure, "", verifyValue+" --allow-unsaved --value genesis.json")
	d.expectContains(d.runCommand("owner show --config owner.yaml"), strings.TrimSpace(d.runCommand("keygen --show online.key")))
	for _, key := range []string{"demo/forced", "demo/withheld"} {
		_, message := d.runWithCode(exitFailure, "", "get "+key)
		d.expectContains(message, "deleted it")
	}

	pending := d.runCommand("pending list --state-directory publisher-state")
	d.expectContains(pending, "demo/pending version 1")
	d.expectContains(pending, "demo/withheld version 2 (deletion)")
	d.runWithCode(0, "later", "put demo/withheld")
	d.runWithCode(0, "last", "put demo/last --wait saved --state-directory publisher-state")
	d.expectValue("demo/pending", "pending")
	d.expectValue("demo/withheld", "later")

	var change client.LoggedWrite
	if d.startProcess("watch demo/ --json").readResult(&change); change.Key != "demo/forced" || !change.Deleted {
		t.Errorf("watch resumes with %+v; expected the deletion of demo/forced", change)
	}
}

// checkReleasedData opens a devnet with an edge, a client's state, a mirror, both kinds of export, a verdict file and an attestation file.
func checkReleasedData(t *testing.T, archivePath string) *testDirectory {
	d, genesis := extractReleasedDevnet(t, archivePath)
	largeValue := strings.Repeat("large", 20_000)
	d.expectMirrorExport("mirrored", map[string]string{"greeting": "hello", "large": largeValue})
	d.expectContains(d.runCommand("verify proof.json --genesis genesis.json"), "the verdict covers the operation")
	expectedVerdict := d.runCommand("verify epoch-0.json --genesis genesis.json")

	d.startDevnet("")
	d.waitForLatestRules(genesis)
	d.runCommand("attestation prove demo/large --output stored-operation.json")
	d.expectValue("demo/greeting", "hello")
	d.expectValue("demo/large", largeValue)
	d.runWithCode(0, "recreated", "put demo/deleted --if-version 2 --wait saved")
	d.waitForAudit("demo/deleted")
	for prefix, path := range map[string]string{"tree/": "backup", "lines/": "backup.jsonl"} {
		d.runCommand("import " + path + " --config owner.yaml --allow-unverified --prefix " + prefix)
		d.expectValue(prefix+"demo/greeting", "hello")
		d.expectValue(prefix+"demo/large", largeValue)
	}
	if actual, _ := d.runWithCode(0, d.runCommand("verdicts export epoch-0"), "verify - --genesis genesis.json"); actual != expectedVerdict {
		t.Errorf("the verdict after the upgrade is %q; expected %q", actual, expectedVerdict)
	}
	return d
}
