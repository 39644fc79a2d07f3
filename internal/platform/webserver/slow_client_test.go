package webserver

import (
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"testing/synctest"
	"time"
)

// The kernel wakes a blocked writer only once much of the send buffer is free, so a steady client appears to read in bursts.
func TestResponseTimeoutFollowsTheAverageRate(t *testing.T) {
	for name, test := range map[string]struct {
		burstBytes                 int64
		interval, expectedDuration time.Duration
		expectedErr                error
	}{
		"16 KiB/s":       {2 << 20, 128 * time.Second, 256 * time.Second, nil},
		"stalled":        {2 * chunkBytes, time.Hour, 3 * stallTimeout, os.ErrDeadlineExceeded},
		"total too slow": {1 << 20, 4 * time.Minute, writeTimeout, os.ErrDeadlineExceeded},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				socket, client := net.Pipe()
				go limitRequests(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
					defer socket.Close()
					startTime := time.Now()
					if _, err := writer.Write(make([]byte, 6<<20)); !errors.Is(err, test.expectedErr) || time.Since(startTime) != test.expectedDuration {
						t.Errorf("Write returned %v after %s; expected %v after %s", err, time.Since(startTime), test.expectedErr, test.expectedDuration)
					}
				})).ServeHTTP(connResponse{httptest.NewRecorder(), socket}, httptest.NewRequest(http.MethodGet, "/", nil))
				for {
					if _, err := io.CopyN(io.Discard, client, test.burstBytes); err != nil {
						return
					}
					time.Sleep(test.interval)
				}
			})
		})
	}
}
