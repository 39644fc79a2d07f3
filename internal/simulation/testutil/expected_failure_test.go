package testutil

import (
	"io"
	"testing"
)

type failureRecorder struct {
	testing.TB
	hasFailed bool
}

func (r *failureRecorder) Error(...any) { r.hasFailed = true }

func TestExpectFailureFailsOnceTheCheckPasses(t *testing.T) {
	for _, err := range []error{nil, io.EOF} {
		recorder := &failureRecorder{TB: t}
		if ExpectFailure(recorder, err); recorder.hasFailed != (err == nil) {
			t.Errorf("with error %v, hasFailed is %t", err, recorder.hasFailed)
		}
	}
}
