package client_test

import (
	"context"
	"encoding/binary"
	"errors"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

var errValueReplaced = errors.New("the read has repeated its round three times, because each fetch has found a later value")

// readReplacedValue reads a key from members that agree in each round, and have a later value of valueBytes for each further request.
func (f *fixture) readReplacedValue(valueBytes int) error {
	ctx, cancel := context.WithCancelCause(f.ctx)
	defer cancel(nil)
	ctx, stop := context.WithTimeout(ctx, time.Minute)
	defer stop()
	rounds, fetchCount := map[protocol.Hash]protocol.MemberRecord{}, 0
	answer := func(request *protocol.MemberReadRequest) protocol.MemberRecord {
		if record, found := rounds[request.Nonce]; found {
			return record
		}
		value := binary.BigEndian.AppendUint64(make([]byte, valueBytes-8), f.log.Size())
		record := protocol.MemberRecord{Record: f.log.NewWrite("owner", "key", value), Value: value}
		if f.log.AppendWrite(record.Record); request.Nonce.IsZero() {
			fetchCount++
		} else if rounds[request.Nonce] = record; len(rounds) > 3 && fetchCount >= 3 {
			cancel(errValueReplaced)
		}
		return record
	}
	f.change(func() { f.findMemberRecord = answer })
	f.intercept(failWith(protocol.CodeForbidden), f.servers...)
	_, err := f.newClient(client.Options{Fallback: client.FallbackAggregators}).Get(ctx, "key")
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// A round omits a large value, and a member serves only the latest one.
func TestFallbackReadsALargeValueThatIsReplacedInEveryRoundTrip(t *testing.T) {
	err := newFixture(t).readReplacedValue(300 << 10)
	if err != nil {
		expectError(t, err, errValueReplaced)
	}
	testutil.ExpectFailure(t, err)
}
