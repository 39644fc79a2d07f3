package main

import (
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/simulation/devnet"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol/wire"
	"github.com/tallyrod/tallyrod/verify"
)

func TestValueProofShowsOnlyItsValueAndTime(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startOwnerCluster(t, 0)
	c.runWithCode(0, "revoked", "put demo/key")
	c.saveFile("old", c.runCommand("get demo/key --proof old.proof"))
	c.runWithCode(0, "current", "put demo/key")
	replacedAt := time.Now()
	c.saveFile("new", c.runCommand("get demo/key --proof new.proof --state-directory empty"))
	c.runWithCode(exitFailure, "", "get demo/absent --proof absent.proof")

	c.expectContains(c.runCommand("verify new.proof --genesis genesis.json --key demo/key --value new --max-age 1h"), "version 2")
	c.runWithCode(exitUsage, "", "verify new.proof --genesis genesis.json")
	for arguments, expected := range map[string]string{
		"--key demo/other --value new --max-age 1h": "is for key", "--key demo/key --value old --max-age 1h": "does not show", "--key demo/key --value new --max-age 1ms": "the limit is",
	} {
		_, message := c.runWithCode(exitFailure, "", "verify new.proof --genesis genesis.json "+arguments)
		c.expectContains(message, expected)
	}

	decodeProof := func(name string) (proof verify.ValueProof) {
		content, err := os.ReadFile(c.getPath(name))
		c.expectNoError(err)
		if t.Logf("%s has %d bytes", name, len(content)); len(content) >= 16<<10 {
			t.Error("expected under 16 KiB")
		}
		c.expectNoError(wire.Decode(content[len("tallyrod value proof\n"):], &proof))
		return proof
	}
	checkOld := func(proof verify.ValueProof) (*verify.ProvenValue, error) {
		return verify.CheckValue(c.cluster.Genesis, proof.Encode(), "demo/key", []byte("revoked"), time.Now(), time.Hour)
	}
	old, current := decodeProof("old.proof"), decodeProof("new.proof")
	if proven, err := checkOld(old); err != nil || !proven.CurrentAt.Before(replacedAt) {
		t.Fatalf("the old proof shows %+v with error %v; expected a time before %s", proven, err, replacedAt)
	}
	for name, edit := range map[string]func(*verify.ValueProof){
		"a later anchor":  func(proof *verify.ValueProof) { proof.Anchor = current.Verdict.Finality },
		"another verdict": func(proof *verify.ValueProof) { proof.Verdict = current.Verdict },
		"no read":         func(proof *verify.ValueProof) { proof.Receipt.Observation.Read = nil },
		"no audit proof":  func(proof *verify.ValueProof) { proof.Receipt.AuditProof = nil },
	} {
		forged := old
		edit(&forged)
		if _, err := checkOld(forged); err == nil {
			t.Errorf("a proof with %s is valid", name)
		}
	}
}

// A validator that has not seen the first final block of the step yet gives a true proof.
func TestValueProofIsNotPostdatedAfterAClockStep(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startOwnerCluster(t, 0)
	c.runWithCode(0, "value", "put demo/key")
	injectFault(t, c.cluster, devnet.Fault{Kind: devnet.FaultClockStep, Role: deployment.RoleValidator, Count: 4, Duration: 2 * time.Second})
	item, proof, err := c.openClient("client.yaml", client.Options{}).GetWithProof(c.Context(), "demo/key")
	if err != nil {
		c.expectContains(err.Error(), "ahead of this clock")
	} else if proven, err := verify.CheckValue(c.cluster.Genesis, proof, item.Key, item.Value, time.Now(), 2*time.Hour); err != nil || proven.CurrentAt.After(time.Now()) {
		t.Errorf("the proof shows %+v with error %v; expected a past time", proven, err)
	}
}

func TestConvictedLogGivesNoValueProof(t *testing.T) {
	t.Parallel()
	c := startOwnerCluster(t, 0)
	victim, reader := c.openClient("client.yaml", client.Options{}), c.openClient("client.yaml", client.Options{ContinueAfterViolation: true})
	c.saveWrites("client.yaml", client.Mutation{Key: "demo/key", Value: []byte("first")})
	c.expectItem(victim, "demo/key", 1, "first")
	c.serveStaleRead(victim)
	c.waitForStatus(reader, "a conviction", func(status *client.AuditStatus) bool { return status.Progress.Convicted })
	if _, proof, err := reader.GetWithProof(c.Context(), "demo/key"); proof != nil || !errors.Is(err, client.ErrViolation) {
		t.Errorf("the proof has %d bytes, with error %v; expected none and %v", len(proof), err, client.ErrViolation)
	}
}

func TestReadForAValueProofIsAnOperation(t *testing.T) {
	t.Parallel()
	c := startOwnerCluster(t, 0)
	reader := c.openClient("client.yaml", client.Options{})
	first, err := reader.Get(c.Context(), "demo/absent")
	c.expectNoError(err)
	second, _, err := reader.GetWithProof(c.Context(), "demo/absent")
	if c.expectNoError(err); second.Operation != first.Operation+1 {
		t.Errorf("the read is operation %d; expected %d", second.Operation, first.Operation+1)
	}
}

func TestValueProofReportsAFailedRead(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startOwnerCluster(t, 0)
	c.killNodes(deployment.RoleServer)
	if _, message := c.runWithCode(exitFailure, "", "get demo/key --proof key.proof"); !strings.Contains(message, client.ErrUnavailable.Error()) || strings.Contains(message, "no consistent verdict") {
		t.Errorf("the message is %q; expected the error of the read", message)
	}
}
