package client_test

import (
	"testing"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
)

func TestRevocationStopsARegistrationThatAMigrationLost(t *testing.T) {
	f, ownerKey := newFixture(t), protocoltest.NewKey("owner")
	options := client.Options{SigningKey: ownerKey, Store: client.NewMemoryStore(), ManualResend: true}
	registrar := f.newClient(options)
	lost := must(registrar.AddPublisher(f.ctx, "bob", protocoltest.NewKey("bob").Public()))
	registrar = f.migrate(registrar, options, func(successor *protocoltest.Log) { delete(successor.Records, lost.Key) })

	_, revocationErr := f.newClient(client.Options{SigningKey: ownerKey}).RevokePublisher(f.ctx, "bob")
	registrar.ResendWrites()
	_, _ = registrar.WaitForWrite(f.ctx, lost, client.WriteReceipted) // The read shows the outcome.
	if f.get(registrar, lost.Key).Found {
		t.Fatalf("the publisher is registered after RevokePublisher returned: %v", revocationErr)
	}
	expectError(t, revocationErr, client.ErrNotFound) // A misspelled name must not look revoked.
	_, err := registrar.RevokePublisher(f.ctx, "bob")
	expectError(t, err, client.ErrNotFound)
	expectEqual(t, "version of a new registration", must(registrar.AddPublisher(f.ctx, "bob", protocoltest.NewKey("bob").Public())).Version, 2)
}
