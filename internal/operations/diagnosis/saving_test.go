package diagnosis

import (
	"strings"
	"testing"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestDecidedEpochWithUnsavedEntriesNamesTheAggregators(t *testing.T) {
	o := newObservation(90, 3)
	log, group := o.Audit.Tip, o.Genesis.Log.AggregatorGroups[0]
	log.NextEpoch, log.OpenEpoch, log.RequiredSize, log.Progress.Saved.Size = 1, 1, 20, 5
	for index := range group {
		group[index].URL = "https://" + group[index].PublicKey.String()
	}
	for _, member := range group[:2] {
		log.Aggregators = append(log.Aggregators, contract.AggregatorState{Key: member.PublicKey, Held: protocol.TreeHead{Size: 20}})
	}
	d := Diagnose(o)
	if d.Headline != "Writes are not saved" || !strings.HasSuffix(d.Problems[0].Detail, ": "+listURLs(group[2:]).String()) {
		t.Fatalf("the diagnosis is %+v; expected unsaved writes because of members 2 and 3", d)
	}
	if log.Progress.Saved.Size = 20; Diagnose(o).Headline != "" {
		t.Fatalf("once the entries are saved, the diagnosis is %+v; expected no problem", Diagnose(o))
	}
}
