package routing_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/routing"
)

func TestPausePostponesADefaultTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pause := new(routing.Pause)
		pause.Run(func() { time.Sleep(time.Hour) })
		startedAt := time.Now()
		ctx, cancel := routing.WithDefaultTimeout(routing.WithPause(t.Context(), pause), 10*time.Second)
		defer cancel()
		time.Sleep(time.Second)
		pause.Run(func() { time.Sleep(time.Minute) })
		deadline, _ := ctx.Deadline()
		<-ctx.Done()
		if expected := 70 * time.Second; deadline.Sub(startedAt) != expected || time.Since(startedAt) != expected {
			t.Errorf("the deadline is after %s, and the context ends after %s; expected %s", deadline.Sub(startedAt), time.Since(startedAt), expected)
		}
	})
}
