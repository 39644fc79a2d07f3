package mirror

import (
	"slices"
	"testing"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestOnlyCorrectedConfigurationsAreOmitted(t *testing.T) {
	for name, test := range map[string]struct{ firstEpochs, expectedSequences []uint64 }{
		"no correction":                      {[]uint64{0, 3, 4, 5}, []uint64{0, 1, 2, 3}},
		"one correction":                     {[]uint64{0, 3, 3}, []uint64{0, 2}},
		"two corrections":                    {[]uint64{0, 3, 3, 3}, []uint64{0, 3}},
		"correction drops a scheduled list":  {[]uint64{0, 3, 5, 3}, []uint64{0, 3}},
		"started list before the correction": {[]uint64{0, 2, 3, 3}, []uint64{0, 1, 3}},
		"correction is replaced in turn":     {[]uint64{0, 3, 6, 3, 4}, []uint64{0, 3, 4}},
	} {
		remote := &Remote{configurations: map[uint64]*protocol.LogConfiguration{}}
		for sequence, firstEpoch := range test.firstEpochs {
			remote.configurations[uint64(sequence)] = &protocol.LogConfiguration{Sequence: uint64(sequence), FirstEpoch: firstEpoch}
		}
		current := remote.configurations[uint64(len(test.firstEpochs)-1)]
		log := &contract.LogState{Predecessor: remote.configurations[0], Configurations: []protocol.LogConfiguration{*current}}
		var sequences []uint64
		for _, configuration := range remote.listKnownConfigurations(log) {
			sequences = append(sequences, configuration.Sequence)
		}
		if !slices.Equal(sequences, test.expectedSequences) {
			t.Errorf("%s: sequences are %v; expected %v", name, sequences, test.expectedSequences)
		}
	}
}
