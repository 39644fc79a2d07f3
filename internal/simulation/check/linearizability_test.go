package check

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/anishathalye/porcupine"

	"github.com/tallyrod/tallyrod/internal/simulation/history"
	"github.com/tallyrod/tallyrod/protocol"
)

// register is the state of one key. Value 0 is no value.
type register struct {
	version uint32
	value   byte
}

func newValueHash(value byte) *protocol.Hash {
	if value == 0 {
		return nil
	}
	return &protocol.Hash{value}
}

// registerModel is the sequential specification of a versioned key.
var registerModel = porcupine.Model{
	Init: func() any { return register{} },
	Step: func(state, input, _ any) (bool, any) {
		current, operation := state.(register), input.(history.Operation)
		named := register{version: operation.Version}
		if operation.ValueHash != nil {
			named.value = operation.ValueHash[0]
		}
		isNext := named.version == current.version+1
		switch {
		case !operation.IsWrite:
			return operation.Outcome != history.OutcomeOK || named == current, current
		case operation.Outcome == history.OutcomeConflict:
			return current.version >= named.version, current
		case isNext:
			return true, named
		default:
			return operation.Outcome != history.OutcomeOK, current
		}
	},
}

func isLinearizableByPorcupine(operations []history.Operation) bool {
	var converted []porcupine.Operation
	for _, operation := range operations {
		returned := int64(operation.Returned)
		if operation.Outcome == history.OutcomeUnknown || operation.Outcome == history.OutcomeRejected {
			returned = math.MaxInt64
		}
		converted = append(converted, porcupine.Operation{Input: operation, Call: int64(operation.Invoked), Return: returned})
	}
	return porcupine.CheckOperations(registerModel, converted)
}

// generateOperations executes random operations on a register, one every 4 ns, and widens their intervals.
func generateOperations(random *rand.Rand) []history.Operation {
	var state register
	operations := make([]history.Operation, 1+random.IntN(12))
	for index := range operations {
		instant := history.Time(100 + 4*index)
		operation := history.Operation{
			Client: history.ClientID(index + 1), Invoked: instant - history.Time(random.IntN(10)), Returned: instant + history.Time(random.IntN(10)),
			IsWrite: true, Version: state.version + 1, Outcome: history.OutcomeOK,
		}
		value := byte(random.IntN(4))
		switch choice := random.IntN(12); {
		case choice < 5:
			operation.IsWrite, operation.Version, value = false, state.version, state.value
		case choice < 8:
			state = register{operation.Version, value}
		case choice == 8: // applied after the client stopped waiting
			operation.Outcome, operation.Returned, state = history.OutcomeUnknown, operation.Invoked, register{operation.Version, value}
		case choice == 9:
			operation.Outcome = history.OutcomeRejected
		case choice == 10:
			operation.Outcome, operation.Version = history.OutcomeConflict, state.version
		default:
			operation.IsWrite, operation.Outcome, operation.Version = false, history.OutcomeUnknown, 0
		}
		operation.ValueHash = newValueHash(value)
		operations[index] = operation
	}
	return operations
}

func corruptOperation(random *rand.Rand, operation *history.Operation) {
	switch random.IntN(5) {
	case 0:
		operation.Version = uint32(random.IntN(int(operation.Version) + 3))
	case 1:
		operation.ValueHash = newValueHash(byte(random.IntN(4)))
	case 2:
		operation.Outcome = []history.Outcome{history.OutcomeOK, history.OutcomeConflict, history.OutcomeUnknown}[random.IntN(3)]
		operation.IsWrite = operation.IsWrite || operation.Outcome == history.OutcomeConflict
	default:
		shift := history.Time(random.IntN(60) - 30)
		operation.Invoked, operation.Returned = operation.Invoked+shift, operation.Returned+shift
	}
}

func TestLinearizerAgreesWithPorcupine(t *testing.T) {
	const historyCount = 30_000
	recorded, expected := new(history.History), map[string]bool{}
	inputs, violatingCount := map[string][]history.Operation{}, 0
	for seed := range uint64(historyCount) {
		random, key := rand.New(rand.NewPCG(seed, 1)), string(rune(0x10000+seed))
		operations := generateOperations(random)
		for range random.IntN(4) {
			corruptOperation(random, &operations[random.IntN(len(operations))])
		}
		for _, operation := range operations {
			operation.Key = key
			recorded.Add(&operation)
		}
		if inputs[key], expected[key] = operations, isLinearizableByPorcupine(operations); !expected[key] {
			violatingCount++
		}
	}
	if violatingCount < historyCount/4 || violatingCount > 3*historyCount/4 {
		t.Fatalf("%d of %d histories are not linearizable; expected 25%% to 75%%", violatingCount, historyCount)
	}
	t.Logf("%d of %d histories are not linearizable", violatingCount, historyCount)
	history.VisitKeys(recorded, func(_ *struct{}, key history.KeyHistory) {
		// Ranks select the witness, and must not change whether there is one.
		for _, getRank := range []func(*row) uint64{nil, func(operation *row) uint64 { return uint64(operation.Client * 7 % 5) }} {
			isLinearizable := true
			sweep := linearizer{getRank: getRank, report: func(violation) { isLinearizable = false }}
			if sweep.checkKey(key.Operations); isLinearizable != expected[key.Key] && !t.Failed() {
				t.Errorf("linearizable is %t; Porcupine says %t for %+v", isLinearizable, expected[key.Key], inputs[key.Key])
			}
		}
	})
}

// BenchmarkRunChecks checks 4,000,000 operations on 100,000 keys, a sixteenth of them writes.
func BenchmarkRunChecks(b *testing.B) {
	const operationCount, keyCount = 4_000_000, 100_000
	recorded, versions := new(history.History), make([]uint32, keyCount)
	keys := rand.NewZipf(rand.New(rand.NewPCG(1, 1)), 1.01, 1, keyCount-1)
	for index := range operationCount {
		key := keys.Uint64()
		operation := history.Operation{Key: string(rune(0x10000 + key)), IsWrite: index%16 == 0, Outcome: history.OutcomeOK}
		if operation.IsWrite {
			versions[key]++
		}
		operation.Version, operation.Invoked, operation.Returned = versions[key], history.Time(index), history.Time(index+200)
		recorded.Add(&operation)
	}
	for b.Loop() {
		if result := RunChecks(recorded, history.NewCoverage(recorded), Options{})[0]; !result.Passed {
			b.Fatal(result.Detail)
		}
	}
	b.ReportMetric(operationCount*float64(b.N)/b.Elapsed().Seconds(), "operations/s")
}
