package client_test

import (
	"fmt"
	"testing"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestSeenRevocationIsNeverRolledBack(t *testing.T) {
	t.Parallel()
	for _, policy := range policies {
		for _, served := range []string{"earlier version", "absence", "competing write"} {
			for _, isOwnWrite := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s/%s/isOwnWrite=%t", policy, served, isOwnWrite), func(t *testing.T) {
					const key = "alice/key"
					f := newFixture(t)
					f.appendWrite("alice", key, "revoked")
					records := map[string]*protocol.Write{}
					f.change(func() {
						records["earlier version"], records["competing write"] = f.log.Records[key], f.log.NewWrite("alice", key, []byte("revoked"))
					})
					options := client.Options{Store: client.NewMemoryStore(), Confirmation: policy}
					c := f.newClient(options)
					if isOwnWrite {
						must(c.Delete(f.ctx, key))
					} else {
						must(f.newClient(client.Options{}).Delete(f.ctx, key))
						f.get(c, key)
					}
					f.change(func() {
						if f.log.Records[key] = records[served]; records[served] == nil {
							delete(f.log.Records, key)
						}
						f.withholdsConfirmations = true
					})
					expectError(t, getError(c.Get(f.ctx, key)), client.ErrRejected)
					f.restartProcess()
					expectError(t, getError(f.newClient(options).Get(f.ctx, key)), client.ErrRejected)
				})
			}
		}
	}
}
