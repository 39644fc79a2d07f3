package main

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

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
	expectCode := func(err error, expected string) {
		if t.Helper(); err == nil || mobile.GetErrorCode(err.Error()) != expected {
			t.Errorf("error is %v; expected code %s", err, expected)
		}
	}

	_, err = phone.Put("phone/1400", []byte("device key"))
	testutil.RequireNoError(t, err)
	_, err = phone.CompareAndSet("phone/1400", 0, nil)
	expectCode(err, mobile.ErrorConflict)
	_, err = phone.Put("demo/key", nil)
	expectCode(err, mobile.ErrorUnauthorized)
	_, err = phone.GetIfChanged("phone/1400", -1)
	expectCode(err, mobile.ErrorInvalid)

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
	expectCode(err, mobile.ErrorInvalid)

	deletion, err := phone.Delete("phone/1400")
	testutil.RequireNoError(t, err)
	if saved, err := phone.WaitUntilSaved(deletion, commandTimeout.Milliseconds()); err != nil || saved.State != "saved" || saved.Version != 2 {
		t.Errorf("the deletion is %+v with error %v", saved, err)
	}
	testutil.RequireNoError(t, phone.Close())
	_, err = phone.Get("phone/1400")
	expectCode(err, mobile.ErrorClosed)
}
