package session_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tallyrod/tallyrod/internal/client/clienterror"
	"github.com/tallyrod/tallyrod/internal/client/session"
	"github.com/tallyrod/tallyrod/protocol"
)

// startRead has the server answer a read of key, and returns the function that receives the response.
func (h *harness) startRead(key string) (receive func() error) {
	queries := []protocol.KeyQuery{{Key: key}}
	call, err := h.StartCall(h.now, session.PolicyBackground, false, queries...)
	expectError(h.t, err, nil)
	request := call.NewReadRequest(h.config.GenerateHash(), queries)
	call.VerifyRead(&request, h.served.Read(&request), nil)
	return func() error { return h.ReceiveResponse(h.now, call) }
}

func TestConcurrentReadMayHaveAnEarlierVersion(t *testing.T) {
	h := newHarness(t, manualConfig)
	first := h.log.AppendWrite(h.log.NewWrite("owner", "key", []byte("first"))).Write
	receiveEarlier := h.startRead("key")
	h.log.AppendWrite(h.log.NewWrite("owner", "key", nil))
	expectError(t, h.startRead("key")(), nil)
	expectError(t, receiveEarlier(), nil)
	h.log.Records["key"] = first
	expectError(t, h.startRead("key")(), clienterror.ErrRejected)
}

func TestSeenVersionsAreBoundedAndKeepTheLatest(t *testing.T) {
	const keyLimit = 4
	h := newHarness(t, manualConfig)
	h.config.Limits.MaxSeenKeys = keyLimit
	for index := range 20 {
		key := fmt.Sprint("key", index)
		h.log.AppendWrite(h.log.NewWrite("owner", key, []byte("value")))
		expectError(t, h.startRead(key)(), nil)
		delete(h.log.Records, key)
		expectError(t, h.startRead(key)(), clienterror.ErrRejected)
	}
	h.restartCore()
	storedCount := 0
	for key := range h.store {
		if strings.HasPrefix(key, session.VersionPrefix) {
			storedCount++
		}
	}
	expectEqual(t, fmt.Sprint("the bound on ", storedCount, " stored versions"), storedCount > 0 && storedCount <= keyLimit, true)
}
