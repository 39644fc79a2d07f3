package verdicts

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/tallyrod/tallyrod/internal/platform/durable"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/platform/webhook"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	firstRetryDelay = 250 * time.Millisecond
	maxRetryDelay   = time.Minute
	// maxQueuedConvictions wait for an early delivery, and maxEarlyDeliveries of them follow each attempt.
	maxQueuedConvictions = 1024
	maxEarlyDeliveries   = 16
	// maxBacklogDelay is how long a conviction keeps its order behind entries that the receiver accepts.
	maxBacklogDelay = 5 * time.Second
)

// queuedConviction passes accepted entries from dueTime on, and failing ones at any time.
type queuedConviction struct {
	*Entry
	queueTime, dueTime time.Time
}

// cursor is the durable position of a Webhook.
type cursor struct {
	FormatVersion uint64 `json:"format_version"`
	// NextIndex follows the record index of the last entry that the receiver accepted.
	NextIndex uint64 `json:"next_record_index"`
}

// payload is the body of a delivery. Text suits receivers that show one message, such as chat services.
type payload struct {
	*Entry
	LedgerID protocol.Hash `json:"ledger_id"`
	Text     string        `json:"text"`
}

// Webhook posts entries to a URL, each at least once and in order. A conviction is also posted while earlier entries fail or are slow.
type Webhook struct {
	// OnRetry, if set, is called after each failed attempt.
	OnRetry func(entry *Entry, err error, delay time.Duration)

	sender      *webhook.Sender
	ledgerID    protocol.Hash
	cursorPath  string
	cursor      cursor
	convictions chan queuedConviction
	// wakeup ends the pause before a retry, and resets the backoff.
	wakeup chan struct{}
}

// OpenWebhook loads the cursor of the ledger and rawURL from stateDirectory. A
// new pair starts at the first record. No error quotes rawURL, which may hold a secret.
func OpenWebhook(genesis *protocol.Genesis, rawURL, stateDirectory string) (*Webhook, error) {
	sender, err := webhook.NewSender(rawURL)
	if err != nil {
		return nil, err
	}
	w := &Webhook{
		sender: sender, ledgerID: genesis.ID(), cursor: cursor{FormatVersion: protocol.FormatVersion},
		convictions: make(chan queuedConviction, maxQueuedConvictions), wakeup: make(chan struct{}, 1),
	}
	w.cursorPath = filepath.Join(stateDirectory, fmt.Sprintf("webhook-%.16s.json", protocol.HashBytes(append(w.ledgerID[:], rawURL...))))
	content, err := os.ReadFile(w.cursorPath)
	if errors.Is(err, fs.ErrNotExist) {
		return w, w.saveCursor() // fails now if the directory is not writable
	}
	if err == nil {
		err = protocol.DecodeVersionedJSON(content, &w.cursor)
	}
	if err != nil {
		return nil, fmt.Errorf("webhook cursor %s: %w", w.cursorPath, err)
	}
	return w, nil
}

// GetNextIndex returns the record index from which entries are undelivered.
func (w *Webhook) GetNextIndex() uint64 { return w.cursor.NextIndex }

// Deliver posts entry until the receiver answers with a 2xx status, and then
// advances the cursor. It fails only if ctx ends or the cursor cannot be saved.
func (w *Webhook) Deliver(ctx context.Context, entry *Entry) error {
	for maxDelay := firstRetryDelay; ; maxDelay = min(2*maxDelay, maxRetryDelay) {
		err := w.post(ctx, entry)
		if err == nil {
			w.cursor.NextIndex = entry.Index + 1
			if err := w.saveCursor(); err != nil {
				return err
			}
			w.postConvictions(ctx, w.cursor.NextIndex, false)
			return nil
		}
		delay := maxDelay - rand.N(maxDelay/2)
		if w.OnRetry != nil && ctx.Err() == nil {
			w.OnRetry(entry, err, delay)
		}
		w.postConvictions(ctx, entry.Index, true)
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-w.wakeup:
			maxDelay = firstRetryDelay
			w.postConvictions(ctx, entry.Index, true)
		case <-time.After(delay):
		}
	}
}

// QueueConviction lets entry pass the earlier ones that fail or are slow. It may run beside Deliver, which must still get entry in its turn.
func (w *Webhook) QueueConviction(entry *Entry) {
	now := time.Now()
	w.addConviction(queuedConviction{Entry: entry, queueTime: now, dueTime: now.Add(maxBacklogDelay)})
	wait.Notify(w.wakeup)
}

func (w *Webhook) addConviction(entry queuedConviction) {
	select {
	case w.convictions <- entry:
	default:
	}
}

// postConvictions drops the queued convictions up to currentIndex, and posts up to maxEarlyDeliveries others:
// any if isRetrying, and otherwise those that are due. One that fails moves to the end.
func (w *Webhook) postConvictions(ctx context.Context, currentIndex uint64, isRetrying bool) {
	var waiting, failed []queuedConviction
	attemptCount := 0
	for range len(w.convictions) {
		if entry := <-w.convictions; entry.Index <= currentIndex {
			continue
		} else if attemptCount == maxEarlyDeliveries || !isRetrying && time.Now().Before(entry.dueTime) {
			waiting = append(waiting, entry)
		} else if attemptCount++; w.post(ctx, entry.Entry) != nil {
			entry.dueTime = time.Now().Add(min(time.Since(entry.queueTime), maxRetryDelay))
			failed = append(failed, entry)
		}
	}
	for _, entry := range append(waiting, failed...) {
		w.addConviction(entry)
	}
}

func (w *Webhook) post(ctx context.Context, entry *Entry) error {
	return w.sender.Post(ctx, fmt.Sprintf("%s-%d", w.ledgerID, entry.Index), payload{Entry: entry, LedgerID: w.ledgerID, Text: strings.Join(entry.Explanation, " ")})
}

func (w *Webhook) saveCursor() error {
	content, err := json.Marshal(w.cursor)
	if err == nil {
		err = durable.ReplaceFile(w.cursorPath, append(content, '\n'), 0o644)
	}
	if err != nil {
		return fmt.Errorf("save the webhook cursor: %w", err)
	}
	return nil
}
