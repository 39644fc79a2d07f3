package objectstore

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"
)

const (
	// idleTimeout ends a request that transfers no byte. One that shares a slow link may take up to requestTimeout.
	idleTimeout    = 20 * time.Second
	requestTimeout = 30 * time.Minute
	// Uploads pause for minBackoff after a failure, doubled with each further one up to maxBackoff.
	minBackoff = time.Second
	maxBackoff = time.Minute
)

var errBackingOff = errors.New("uploads are paused after a failure")

// progressWatch ends the context of a request after idleTimeout without a call of Read or Write.
type progressWatch struct {
	timer *time.Timer
	stop  func()
}

func watchProgress(ctx context.Context) (context.Context, *progressWatch) {
	ctx, cancelRequest := context.WithTimeout(ctx, requestTimeout)
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(idleTimeout, func() { cancel(fmt.Errorf("no byte was transferred for %s", idleTimeout)) })
	return ctx, &progressWatch{timer, func() {
		timer.Stop()
		cancelRequest()
	}}
}

// Read is the hook of minio.PutObjectOptions.Progress.
func (w *progressWatch) Read(sent []byte) (int, error) { return w.Write(sent) }

func (w *progressWatch) Write(received []byte) (int, error) {
	w.timer.Reset(idleTimeout)
	return len(received), nil
}

// backoff pauses the uploads to a bucket that fails. It is safe for concurrent use.
type backoff struct {
	mutex sync.Mutex
	delay time.Duration
	end   time.Time
}

func (b *backoff) isActive() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return time.Now().Before(b.end)
}

// recordResult counts the failures of concurrent uploads as one.
func (b *backoff) recordResult(err error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if err == nil {
		b.delay = 0
	} else if !time.Now().Before(b.end) {
		b.delay = min(maxBackoff, max(minBackoff, 2*b.delay))
		b.end = time.Now().Add(b.delay)
	}
}
