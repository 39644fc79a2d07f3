package client_test

import (
	"fmt"
	"testing"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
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
	var err error
	if f.get(registrar, lost.Key).Found {
		err = fmt.Errorf("the publisher is registered after RevokePublisher returned: %w", revocationErr)
	}
	testutil.ExpectFailure(t, err)
}
