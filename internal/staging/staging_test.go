package staging

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

// uploadFixture answers the calls of an Upload for three voters and four members.
type uploadFixture struct {
	Environment
	write     protocol.Write
	downNames []string
	// transferCounts counts the copies of the value by node name.
	transferCounts map[string]int
	afterStep      func(stepIndex int)
}

func newUploadFixture(downNames ...string) *uploadFixture {
	genesis := protocoltest.NewGenesis(1)
	f := &uploadFixture{write: protocol.Write{Key: "key", Version: 1}, downNames: downNames, transferCounts: map[string]int{}, afterStep: func(int) {}}
	for _, server := range genesis.Log.Servers[:3] {
		f.Voters = append(f.Voters, server.PublicKey)
	}
	f.Self, f.Lifetime, f.Cosigners = f.Voters[0], MinLifetime, protocol.NewCosigners(genesis.ID(), protocoltest.NewLog().Log, &genesis.Log)
	return f
}

func (f *uploadFixture) runUpload(t *testing.T) (*api.Certificate, error) {
	upload, names := NewUpload(&f.write, 1<<20), map[protocol.PublicKey]string{}
	for index := range 4 {
		for _, name := range []string{fmt.Sprint("server", index), fmt.Sprint("aggregator", index)} {
			names[protocoltest.NewKey(name).Public()] = name
		}
	}
	for stepIndex := range 100 {
		now := time.Duration(stepIndex) * StepInterval
		effects := upload.Step(now, &f.Environment)
		if effects.Certificate != nil || effects.Err != nil {
			return effects.Certificate, effects.Err
		}
		for _, call := range effects.Calls {
			name := names[call.To.PublicKey]
			if call.HasValue {
				f.transferCounts[name]++
			}
			if slices.Contains(f.downNames, name) {
				upload.RecordResult(now, call, api.StageResponse{}, errors.New("connection refused"))
				continue
			}
			signature := call.Terms.Sign(f.Cosigners.Ledger, f.Cosigners.Log, &f.write, protocoltest.NewKey(name))
			upload.RecordResult(now, call, api.StageResponse{IsStaged: f.transferCounts[name] > 0, Signature: signature}, nil)
		}
		f.afterStep(stepIndex)
	}
	t.Fatal("the upload does not end")
	return nil, nil //nolint:nilnil // It is not reached.
}

func TestUploadNeedsAMajorityAndAQuorum(t *testing.T) {
	for _, test := range []struct {
		downNames                               []string
		signsUnconfirmed, succeeds, isCertified bool
	}{
		{[]string{"server1", "aggregator2"}, false, true, true},
		{[]string{"server1", "aggregator2"}, true, true, true},
		{[]string{"server1", "server2"}, true, false, false},
		{[]string{"aggregator0", "aggregator1"}, false, false, false},
		{[]string{"aggregator0", "aggregator1"}, true, true, false},
	} {
		f := newUploadFixture(test.downNames...)
		f.SignsUnconfirmed = test.signsUnconfirmed
		certificate, err := f.runUpload(t)
		if (err == nil) != test.succeeds || (err != nil && !protocol.HasCode(err, protocol.CodeUnavailable)) {
			t.Errorf("%+v: error is %v", test, err)
		} else if err == nil && (certificate.Verify(f.Cosigners, &f.write, 0) == nil) != test.isCertified {
			t.Errorf("%+v: certificate is %+v", test, certificate)
		}
		if count := f.transferCounts[test.downNames[0]]; count > 0 {
			t.Errorf("%+v: a node that is down was sent the value %d times", test, count)
		}
	}
}

func TestNewTermsNeedNoSecondTransfer(t *testing.T) {
	for name, change := range map[string]func(*uploadFixture){
		"expiry": func(f *uploadFixture) { f.LogSize += 2 * MinLifetime },
		"configuration": func(f *uploadFixture) {
			next := *f.Cosigners
			next.ConfigurationSequence, next.Group = next.ConfigurationSequence+1, slices.Concat(next.Group[1:], next.Group[:1])
			f.Cosigners = &next
		},
	} {
		f := newUploadFixture()
		f.afterStep = func(stepIndex int) {
			if stepIndex == 1 { // Every node has signed the first terms.
				change(f)
			}
		}
		certificate, err := f.runUpload(t)
		testutil.RequireNoError(t, err)
		if err := certificate.Verify(f.Cosigners, &f.write, f.LogSize+MinLifetime/2); err != nil || f.transferCounts["aggregator1"] != 1 {
			t.Errorf("%s: error is %v and the transfers are %v", name, err, f.transferCounts)
		}
	}
}

func TestCertificateIsValidForOneWriteAndConfiguration(t *testing.T) {
	for name, change := range map[string]func(*uploadFixture, *api.Certificate){
		"key":             func(f *uploadFixture, _ *api.Certificate) { f.write.Key = "other" },
		"version":         func(f *uploadFixture, _ *api.Certificate) { f.write.Version++ },
		"value":           func(f *uploadFixture, _ *api.Certificate) { f.write.ValueHash[0]++ },
		"ledger":          func(f *uploadFixture, _ *api.Certificate) { f.Cosigners.Ledger[0]++ },
		"configuration":   func(f *uploadFixture, _ *api.Certificate) { f.Cosigners.ConfigurationSequence++ },
		"entry index":     func(f *uploadFixture, c *api.Certificate) { f.LogSize = c.ExpiryIndex },
		"expiry index":    func(_ *uploadFixture, c *api.Certificate) { c.ExpiryIndex++ },
		"size":            func(_ *uploadFixture, c *api.Certificate) { c.ValueBytes++ },
		"repeated member": func(_ *uploadFixture, c *api.Certificate) { c.Signatures[2] = c.Signatures[0] },
		"unknown member":  func(_ *uploadFixture, c *api.Certificate) { c.Signatures[2].Member = 4 },
	} {
		f := newUploadFixture()
		certificate, err := f.runUpload(t)
		testutil.RequireNoError(t, err)
		if change(f, certificate); certificate.Verify(f.Cosigners, &f.write, f.LogSize) == nil {
			t.Errorf("%s: the changed certificate is valid", name)
		}
	}
}

func TestLifetimeFollowsTheGrowthOfTheLog(t *testing.T) {
	var lifetime uint64
	for _, step := range []struct{ entryCount, expected uint64 }{{0, MinLifetime}, {1000, 60_000}, {0, 54_000}, {100_000, maxLifetime}} {
		if lifetime = AdaptLifetime(lifetime, step.entryCount); lifetime != step.expected {
			t.Errorf("%+v: the lifetime is %d entries", step, lifetime)
		}
	}
}

func makePin(publisher string, version uint64) Pin {
	return Pin{PinID{protocol.HashKey(fmt.Sprint(publisher, version)), protocol.HashKey(publisher), version}, publisher, protocol.MaxValueBytes, 100}
}

func TestPublishersLeaveQuotaToEachOther(t *testing.T) {
	inventory := NewInventory(QuotaBytes, nil)
	fillQuota := func(publisher string, firstVersion uint64) (count uint64) {
		for ; ; count++ {
			pin := makePin(publisher, firstVersion+count)
			if _, err := inventory.Reserve(pin, true); err != nil {
				return count
			}
			inventory.Finish(pin.PinID, true)
		}
	}
	for index, expected := range []uint64{32, 24, 18} {
		for range 2 { // The repetition takes nothing more.
			if count := fillQuota(fmt.Sprint(index), 1); count != expected {
				t.Errorf("publisher %d stages %d values; expected %d", index, count, expected)
			}
		}
	}
	inventory.SetKeyStates(map[protocol.Hash]KeyState{protocol.HashKey("2"): {Version: 5, LogSize: 50}})
	if released, count := inventory.ReleasePins(49), fillQuota("2", 19); len(released) > 0 || count != 5 {
		t.Errorf("5 applied but unsaved writes release %d pins and the quota of %d; expected 0 and 5", len(released), count)
	}
}

func TestUnfinishedReservationIsNeitherRenewedNorReleased(t *testing.T) {
	inventory, pin := NewInventory(QuotaBytes, nil), makePin("acme", 1)
	_, err := inventory.Reserve(pin, true)
	testutil.RequireNoError(t, err)
	if isReserved, _ := inventory.Reserve(pin, false); isReserved || len(inventory.ReleasePins(pin.ExpiryIndex)) > 0 {
		t.Fatal("a value that is still being written was renewed or released")
	}
	if inventory.Finish(pin.PinID, false); inventory.HasPin(pin.ValueHash) || inventory.GetChargedBytes() > 0 {
		t.Error("a failed reservation remains")
	}
}

func TestHorizonFollowsOnlyTheSavedLog(t *testing.T) {
	var horizon Horizon
	getHead := func(size uint64) (protocol.TreeHead, error) { return protocol.TreeHead{Size: size}, nil }
	for _, step := range []struct {
		saved             protocol.TreeHead
		logSize, expected uint64
	}{
		{protocol.TreeHead{Size: 10}, 5, 0}, {protocol.TreeHead{Size: 20}, 9, 0}, {protocol.TreeHead{Size: 30}, 15, 10},
		{protocol.TreeHead{Size: 40}, 50, 40}, {protocol.TreeHead{Size: 45, Root: protocol.Hash{1}}, 50, 0},
	} {
		if size := horizon.FindFinalSize(step.saved, step.logSize, getHead); size != step.expected {
			t.Errorf("%+v: the final size is %d", step, size)
		}
	}
}
