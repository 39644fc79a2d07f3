package migration

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/tallyrod/tallyrod/internal/operations/mirror"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestTrialRefusesAggregatorsOfTheFirstRelease(t *testing.T) {
	for firstReleaseCount := range 3 {
		configuration, logID := protocoltest.NewGenesis(1).Log, protocol.Hash{1}
		for index := range configuration.AggregatorGroups[0] {
			status := fmt.Sprintf(`{"cosigned_size": 0, "recovered": true, "log": "%s"}`, logID)
			if index < firstReleaseCount {
				status = strings.Replace(status, `"cosigned_size": 0, `, "", 1)
			}
			server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) { _, _ = response.Write([]byte(status)) }))
			t.Cleanup(server.Close)
			configuration.AggregatorGroups[0][index].URL = server.URL
		}
		m := &migration{remote: new(mirror.Remote), configurations: []protocol.LogConfiguration{configuration}}
		if err := m.checkAggregators(t.Context(), logID); firstReleaseCount < 2 {
			expectNoError(t, err)
		} else if !errors.Is(err, ErrNoQuorum) || !strings.Contains(err.Error(), "upgrade it") {
			t.Errorf("with two aggregators of the first release, the error is %v; expected ErrNoQuorum and the upgrade", err)
		}
	}
}
