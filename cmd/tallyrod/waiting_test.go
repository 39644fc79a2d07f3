package main

import (
	"context"
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyrod/tallyrod/protocol"
)

// expectNotices compares what run prints to standard error, in virtual time, with expected.
func expectNotices(t *testing.T, expected string, run func(*cobra.Command)) {
	synctest.Test(t, func(t *testing.T) {
		var actual strings.Builder
		command := new(cobra.Command)
		command.SetContext(t.Context())
		command.SetErr(&actual)
		if run(command); actual.String() != expected {
			t.Errorf("notices are:\n%sexpected:\n%s", &actual, expected)
		}
	})
}

func TestOnlyAWaitWithoutProgressIsReported(t *testing.T) {
	expectNotices(t, "waiting for the servers (5s so far)\nwaiting for the servers (35s so far)\n", func(command *cobra.Command) {
		setAwaited, stop := startWaitNotices(command, "the validators")
		defer stop()
		for range 10 {
			time.Sleep(4 * time.Second)
			setAwaited("the servers")
		}
		time.Sleep(time.Minute)
	})
}

func TestLedgerOutageStallAndRecoveryAreReported(t *testing.T) {
	expectNotices(t, `warning: unreachable; retrying
warning: unreachable; retrying
the ledger is available again, with final height 60
warning: no block after height 70 has become final for 12s at the validators that answer; retrying
`, func(command *cobra.Command) {
		start := time.Now()
		defer startLedgerNotices(command, protocol.DefaultLedgerParameters(), func(context.Context) (protocol.Header, error) {
			if second := uint64(time.Since(start).Seconds()); second < 20 || second >= 60 {
				return protocol.Header{Height: min(second, 70)}, nil
			}
			return protocol.Header{}, errors.New("unreachable")
		})()
		time.Sleep(100 * time.Second)
	})
}
