package mirror

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/platform/node"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
)

func TestMirrorIsNotReadyWithoutAnUnsavedPage(t *testing.T) {
	log, options := protocoltest.NewLog(), Options{Path: t.TempDir()}
	m := openMirror(t, options)
	for index := range 3 {
		appendValues(log, "key", "value")
		if expectNoError(t, fetchLog(m, log)); index == 0 {
			markSaved(t, m, log)
		}
	}
	expectNoError(t, errors.Join(m.Close(), os.Remove(m.pending.chain[1].path)))
	m = openMirror(t, options)
	status := m.getStatus(newLogState(log, 0))
	status.isVerifying = false
	monitor, response := new(Monitor), httptest.NewRecorder()
	monitor.status.Store(&status)
	monitor.NewHandler(time.Since(m.GetAsOf())+time.Hour).ServeHTTP(response, httptest.NewRequest(http.MethodGet, node.ReadinessPath, nil))
	if !strings.Contains(response.Body.String(), ErrIncomplete.Error()) {
		t.Errorf("/readyz returns %q; expected %q, as an export does", response.Body, ErrIncomplete)
	}
}
