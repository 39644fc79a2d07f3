package main

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/mobile"
)

// TestMobileClient is here because the nodes need this package's executable.
func TestMobileClient(t *testing.T) {
	t.Parallel()
	d := newTestDirectory(t)
	d.startDevnet(smallDevnetFlags)
	genesis, err := os.ReadFile(filepath.Join(d.path, "genesis.json"))
	testutil.RequireNoError(t, err)
	config := mobile.NewConfig(string(genesis), t.TempDir())
	config.SigningKey, err = mobile.GenerateSigningKey()
	testutil.RequireNoError(t, err)
	publicKey, err := mobile.GetPublicKey(config.SigningKey)
	testutil.RequireNoError(t, err)
	d.runCommand("publisher add phone --config owner.yaml " + publicKey)
	phone, err := mobile.Open(config)
	testutil.RequireNoError(t, err)

	_, err = phone.Put("phone/1400", []byte("device key"))
	testutil.RequireNoError(t, err)
	_, err = phone.CompareAndSet("phone/1400", 0, nil)
	expectMobileCode(t, err, mobile.ErrorConflict)
	_, err = phone.Put("demo/key", nil)
	expectMobileCode(t, err, mobile.ErrorUnauthorized)
	_, err = phone.GetIfChanged("phone/1400", -1)
	expectMobileCode(t, err, mobile.ErrorInvalid)

	queries := mobile.NewQueryList()
	for index := range 1500 {
		queries.Add(fmt.Sprint("phone/", index), 0)
	}
	items, err := phone.GetMany(queries)
	testutil.RequireNoError(t, err)
	if item, err := items.Get(1400); err != nil || string(item.Value) != "device key" {
		t.Errorf("item 1400 is %+v with error %v", item, err)
	}
	_, err = items.Get(items.Size())
	expectMobileCode(t, err, mobile.ErrorInvalid)

	deletion, err := phone.Delete("phone/1400")
	testutil.RequireNoError(t, err)
	if saved, err := phone.WaitUntilSaved(deletion, commandTimeout.Milliseconds()); err != nil || saved.State != "saved" || saved.Version != 2 {
		t.Errorf("the deletion is %+v with error %v", saved, err)
	}
	testutil.RequireNoError(t, phone.Close())
	_, err = phone.Get("phone/1400")
	expectMobileCode(t, err, mobile.ErrorClosed)
}

func TestMobileClientAttestsAndCancelsAnOfflineWrite(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startClusterWithSettings(t, deployment.Settings{SignsUnconfirmed: true})
	genesis, err := os.ReadFile(c.getPath("genesis.json"))
	c.expectNoError(err)
	config := mobile.NewConfig(string(genesis), t.TempDir())
	config.SigningKey, err = mobile.GenerateSigningKey()
	c.expectNoError(err)
	publicKey, err := mobile.GetPublicKey(config.SigningKey)
	c.expectNoError(err)
	c.runCommand("publisher add phone --config owner.yaml " + publicKey)
	config.Confirmation = "wait"
	phone, err := mobile.Open(config)
	c.expectNoError(err)
	applied, err := phone.Put("phone/key", []byte("first"))
	c.expectNoError(err)
	c.expectNoError(phone.Attest())
	_, err = phone.CancelWrite(applied)
	expectMobileCode(t, err, mobile.ErrorConflict)
	_, err = phone.CancelWrite(nil)
	expectMobileCode(t, err, mobile.ErrorInvalid)

	c.killNodes(deployment.RoleAggregator)
	_, err = phone.Get("phone/key")
	c.expectNoError(err)
	expectMobileCode(t, phone.Attest(), mobile.ErrorNotCovered)

	readAndClose := func() error {
		reader, err := mobile.Open(mobile.NewConfig(string(genesis), t.TempDir()))
		c.expectNoError(err)
		_, err = reader.Get("phone/key")
		expectMobileCode(t, err, mobile.ErrorUnavailable)
		return reader.Close()
	}
	if err := readAndClose(); err != nil { // The read outlasts an epoch, so a final block may hold its attestation.
		expectMobileCode(t, err, mobile.ErrorNotCovered)
	}
	c.signalRole(deployment.RoleValidator, syscall.SIGSTOP)
	expectMobileCode(t, readAndClose(), mobile.ErrorNotCovered)
	c.signalRole(deployment.RoleValidator, syscall.SIGCONT)

	c.killNodes(deployment.RoleServer)
	expectLastWrite := func(state string) *mobile.Write {
		writes := phone.ListWrites()
		last, err := writes.Get(writes.Size() - 1)
		if t.Helper(); err != nil || last.Key != "phone/key" || last.Version != 2 || last.State != state {
			t.Fatalf("the last write is %+v with error %v; expected version 2 in state %s", last, err, state)
		}
		return last
	}
	_, err = phone.CompareAndSet("phone/key", 1, []byte("offline"))
	expectMobileCode(t, err, mobile.ErrorUnknownOutcome)
	_, err = phone.CancelWrite(expectLastWrite("pending"))
	expectMobileCode(t, err, mobile.ErrorUnknownOutcome)
	expectLastWrite("withdrawn")
	if err := phone.Close(); err != nil { // A final block may hold the attestation by now.
		expectMobileCode(t, err, mobile.ErrorNotCovered)
	}
	expectMobileCode(t, phone.Attest(), mobile.ErrorClosed)
}

func expectMobileCode(t *testing.T, err error, expected string) {
	if t.Helper(); err == nil || mobile.GetErrorCode(err.Error()) != expected {
		t.Errorf("error is %v; expected code %s", err, expected)
	}
}
