package outbox_test

import (
	"bytes"
	"compress/gzip"
	"encoding/hex"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"reflect"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/clienterror"
	"github.com/tallyrod/tallyrod/internal/client/outbox"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

const corpusPath = "testdata/traces.jsonl.gz"

var (
	updatesTraces = flag.Bool("update-traces", false, "rewrite "+corpusPath)
	// activeRecorder is not nil while TestTracesMatchTheirCorpus runs.
	activeRecorder *traceRecorder
)

// testdata/README.md describes the corpus.
func TestTracesMatchTheirCorpus(t *testing.T) {
	recorder := &traceRecorder{traces: map[*outbox.Outbox]*bytes.Buffer{}}
	activeRecorder = recorder
	defer func() { activeRecorder = nil }()
	for _, test := range tracedTests {
		name := runtime.FuncForPC(reflect.ValueOf(test).Pointer()).Name()
		recorder.name = name[strings.LastIndex(name, ".")+1:]
		test(t)
	}
	for seed := range uint64(24) {
		recorder.name = fmt.Sprint("model seed ", seed)
		checkModelSeed(t, seed, seed%4 < 2)
		recorder.name = fmt.Sprint("pipelined model seed ", seed)
		checkPipelinedSeed(t, seed)
		recorder.name = fmt.Sprint("forcing model seed ", seed)
		checkForcingSeed(t, seed)
	}
	var corpus bytes.Buffer
	for _, trace := range recorder.order {
		corpus.Write(trace.Bytes())
	}
	if *updatesTraces {
		var compressed bytes.Buffer
		writer, _ := gzip.NewWriterLevel(&compressed, gzip.BestCompression) // The level is valid.
		_, err := writer.Write(corpus.Bytes())
		testutil.RequireNoError(t, errors.Join(err, writer.Close()))
		testutil.RequireNoError(t, os.WriteFile(corpusPath, compressed.Bytes(), 0o644))
	}
	file, err := os.ReadFile(corpusPath)
	testutil.RequireNoError(t, err)
	reader, err := gzip.NewReader(bytes.NewReader(file))
	testutil.RequireNoError(t, err)
	expected, err := io.ReadAll(reader)
	testutil.RequireNoError(t, err)
	expectedLines, lines := strings.Split(string(expected), "\n"), strings.Split(corpus.String(), "\n")
	for index := range min(len(lines), len(expectedLines)) { // Only the last line of each is empty.
		if lines[index] != expectedLines[index] {
			t.Fatalf("line %d is\n%s\nbut %s has\n%s\nIf a rule has changed, run with -update-traces and change the TypeScript outbox too", index+1, lines[index], corpusPath, expectedLines[index])
		}
	}
}

// traceRecorder has one trace for each Outbox. The methods of a nil one do nothing.
type traceRecorder struct {
	name   string
	traces map[*outbox.Outbox]*bytes.Buffer
	order  []*bytes.Buffer
}

func (r *traceRecorder) recordStart(core *outbox.Outbox, config outbox.Config) {
	if r != nil {
		r.traces[core] = new(bytes.Buffer)
		r.order, config.Sign = append(r.order, r.traces[core]), nil
		r.writeLine(core, 0, "New", encodeValue(reflect.ValueOf(config)), r.name)
	}
}

func (r *traceRecorder) recordEvent(core *outbox.Outbox, now time.Duration, event outbox.Event, effects outbox.Effects) {
	if r != nil {
		r.writeLine(core, now.Milliseconds(), reflect.TypeOf(event).Name(), encodeValue(reflect.ValueOf(event)), encodeValue(reflect.ValueOf(effects)))
	}
}

func (r *traceRecorder) writeLine(core *outbox.Outbox, elements ...any) {
	if err := json.NewEncoder(r.traces[core]).Encode(elements); err != nil {
		panic(err)
	}
}

func encodeValue(value reflect.Value) any {
	switch typed := value.Interface().(type) {
	case nil:
		return nil
	case error:
		return encodeError(typed)
	case time.Duration:
		return typed.Milliseconds()
	case []byte:
		return len(typed)
	}
	switch value.Kind() {
	case reflect.Pointer:
		return encodeValue(value.Elem())
	case reflect.Array:
		content := make([]byte, value.Len())
		reflect.Copy(reflect.ValueOf(content), value)
		return hex.EncodeToString(bytes.TrimRight(content, "\x00"))
	case reflect.Slice:
		elements := make([]any, value.Len())
		for index := range elements {
			elements[index] = encodeValue(value.Index(index))
		}
		return elements
	case reflect.Struct:
		fields := map[string]any{}
		for _, field := range reflect.VisibleFields(value.Type()) {
			if member := value.FieldByIndex(field.Index); !field.Anonymous && !member.IsZero() && (member.Kind() != reflect.Slice || member.Len() > 0) {
				name := strings.ReplaceAll(field.Name, "ID", "Id")
				fields[strings.ToLower(name[:1])+name[1:]] = encodeValue(member)
			}
		}
		return fields
	default:
		return value.Interface()
	}
}

// encodeError keeps what the outbox and an application can test.
func encodeError(err error) map[string]any {
	encoded := map[string]any{}
	for name, kind := range map[string]error{
		"conflict": clienterror.ErrConflict, "notFound": clienterror.ErrNotFound, "outboxFull": clienterror.ErrOutboxFull, "unauthorized": clienterror.ErrUnauthorized,
		"unavailable": clienterror.ErrUnavailable, "unconfirmed": clienterror.ErrUnconfirmed, "unknownOutcome": clienterror.ErrUnknownOutcome, "withdrawn": outbox.ErrWithdrawn,
		"deletionForced": clienterror.ErrDeletionForced, "deletionPending": clienterror.ErrDeletionPending,
	} {
		if errors.Is(err, kind) {
			encoded[name] = true
		}
	}
	if refusal, isRefusal := errors.AsType[*protocol.Error](err); isRefusal {
		encoded["status"] = int(refusal.Code)
	}
	return encoded
}

var tracedTests = []func(*testing.T){
	TestCancellationCopiesTheCurrentValue,
	TestUnconfirmedResponseShowsAnEarlierChainedSignature,
	TestUnconfirmedHolderWithAnUnsentVersionIsNoReceipt,
	TestInspectionOfASavedLogSavesTheWrite,
	TestConditionalDeletionAppliesBehindAPutWithoutSpace,
	TestReleasedDeletionReplacesNoWriteOfAnotherClient,
	TestCopyOfAReleasedDeletionReplacesNoVersionAboveTheExpectedOne,
	TestReleasedDeletionIsForcedOverItsKeptPut,
	TestEndedReleasedDeletionIsNotOfferedOverAnotherWrite,
	TestReleasedDeletionFollowsItsPutIfThatAppliesBeforeTheCopy,
	TestReleasedDeletionGetsNoCopyForASuccessor,
	TestConditionalWriteFailsOverAnotherWriteOfASuccessor,
	TestBackupFailsNoWriteThatMovedUpBehindALostReceipt,
	TestConfirmedWriteKeepsItsReceiptInASuccessor,
	TestWriteThatAnEarlierLogSavedIsSaved,
	TestSearchForARetriedWriteCoversEveryRetainedVersion,
	TestSearchForARetriedWriteEndsAtManyPrunedVersions,
	TestWriteOfAReplacedOwnerKeyIsWithdrawn,
	TestNoRefusalWithdrawsAStoredDeletion,
	TestChainOfAReplacedOwnerKeyBlocksNoWriteOfTheNextKey,
	TestClientsOfOneStoreCompleteEachOthersCalls,
	TestOnlyABacklogShedsMutations,
	TestRepeatedSendsEndACall,
	TestSuspensionAgesTheKnownVersions,
	TestFinishedAndArchivedWritesAreBounded,
	TestDeletionAppliesBehindAnOverlappingPutThatIsTooLarge,
	TestOverlappingPutsDoNotUndoAnotherClientsDeletion,
	TestCancelingOneOfTwoOverlappingPutsKeepsTheOther,
	TestUnsentWriteMovesUpWithoutAnotherRead,
	TestPipelinedWriteEndsOnlyWithACause,
	TestDeletionFollowsATimedOutPutEvenWithoutTheSigningKey,
	TestTimedOutPutsDoNotUndoAnotherClientsDeletion,
	TestNewWriteSendsTheEarlierOnesOfItsKeyFirst,
	TestConditionIsEvaluatedAfterThePendingWrites,
	TestWriteBehindAWithdrawnOneAppliesInEitherCase,
	TestWithdrawingAnUnsentWriteFailsIt,
	TestOnlyTheWriteThatIsTooLargeIsWithdrawn,
	TestRefusalOfOneWriteFailsOver,
	TestRefusalByEveryReplicaLeavesTheOutcomeUnknown,
	TestConcurrentPutsShareTheNextRequest,
	TestEachCallGetsTheResultOfItsOwnConfirmationPolicy,
	TestSuccessorLogGetsTheWritesAgainAndAGapBlocksNothing,
	TestFinishedWritesNeverFillTheOutbox,
	TestLostWritesAreRestoredOnce,
	TestCancellationOfALostPutKeepsTheLaterWrites,
	TestPutWithoutSpaceFailsNoSecondConditionalDeletion,
	TestBackupFailsNoLostWriteThatMovedDown,
	TestBackupFailsNoWriteThatMovedUpBehindAReceipt,
	TestRevokedSignerStopsNoWriteOfAnother,
	TestLostWriteDoesNotReplaceAWriteOfASuccessor,
	TestLostDeletionFollowsAWriteThatAnotherClientRestored,
	TestReplayedLaterWriteGivesALostWriteNoReceipt,
	TestWritesWithoutAReceiptFollowEachOtherOnASuccessor,
	TestLateDeletionIsForcedAndGetsItsReceipt,
	TestCopyIsNotOfferedBeforeItIsStored,
	TestFailedCallWaitsForTheMembers,
	TestDeletionWithNeitherAVersionNorACopyFailsWithItsCall,
	TestFullOutboxStopsNoForcedDeletion,
	TestShortRunForcesAStoredDeletion,
	TestStoredDeletionFailsWithoutSearchingEveryVersion,
	TestStoredDeletionOfAKeyBelowEveryCopySearchesNoChain,
	TestWithdrawnDeletionIsNotForced,
	TestDeletionIsNotSignedAboveItsCopy,
	TestClosingAfterACopyLeavesTheOutcomeUnknown,
	TestDeletionIsForcedAfterItsCall,
	TestDeletionIsForcedOverItsClientsKeptPut,
	TestDeletionWithAnUnconfirmedReceiptIsForced,
	TestRunningDeletionRaisesItsLimitPastOtherWrites,
	TestDeletionBehindACanceledPutIsNotForcedAgain,
	TestDeletionThatAMigrationHasAppliedIsNotForcedAgain,
	TestDeletionThatAMigrationHasMissedAppliesInTheSuccessor,
	TestDeletionWithoutACallerIsNotForcedOverAWriteOfASuccessor,
	TestCopyIsNotOfferedOverAWriteThatFollowedItsCall,
	TestCopyIsNotOfferedOnTheAnswerOfALongRound,
	TestDeletionWithoutACallerIsForcedAtSlowMembers,
	TestCopyIsNotOfferedOverAWriteThatOneClaimShows,
	TestRestoredBackupDoesNotDeleteTwice,
	TestPutWaitsForTheOutcomeOfACopy,
	TestSignedPutIsNotSentWhileACopyCouldReplaceIt,
	TestCopyWithoutAProvableOutcomeBlocksNoPut,
	TestCopyThatWasNeverOfferedBlocksNoConditionalPut,
	TestDeletionWithoutAVersionReplacesUnchainedPutsThatTheProviderHasKept,
	TestPutEndsAnUnlimitedCopyThatWasNeverOffered,
	TestLaterDeletionDoesNotWaitForAVoidCopy,
	TestLaterDeletionDoesNotWaitForAnAppliedOne,
	TestLaterDeletionWaitsWhileAnEarlierOneRaisesItsLimit,
	TestEarlierCopyCannotApplyAfterALaterOne,
	TestOverlappingDeletionsShareOneCopy,
	TestPutBeforeAForcedDeletionTakesNoLaterVersion,
	TestCancellationBeforeTheCopyPreventsIt,
	TestDeletionWithACopyCannotBeCanceled,
	TestDeletionThatLosesItsVersionIsNotFailedWhileItsCopyCanApply,
	TestDeletionPassesACopyWhoseVersionAnotherWriteHolds,
	TestConditionalDeletionIsForcedOnlyOverTheExpectedVersion,
	TestConditionalDeletionIsForcedBehindARefusedPut,
	TestConditionalDeletionIsForcedOverTheVersionOfAPendingPut,
	TestConditionalDeletionIsForcedBehindAnUnsignedPut,
	TestConditionalDeletionIsNotForcedBelowASentPut,
	TestConditionalDeletionStopsNoEarlierDeletion,
	TestConditionalDeletionDoesNotWaitForAnAppliedOne,
	TestConditionalDeletionDoesNotWaitForACopyThatItMakesVoid,
	TestConditionalDeletionWaitsForACopyThatCouldFollowIt,
	TestCopyOfAReplacedOwnerKeyBlocksNoWriteOfTheNextKey,
	TestEveryDeletionOfABatchIsForcedAndARevocationNeedsNoSlot,
	TestMigratedUnconfirmedWriteGivesItsConfirmedPredecessorAReceipt,
	TestMigratedWithdrawnWriteGivesItsConfirmedPredecessorAReceipt,
	TestWritesOfOneKeyAreInFlightTogether,
	TestBrokenChainIsSentAgainWithoutARead,
	TestTimedOutChainDoesNotUndoAnotherClientsDeletion,
	TestDeletionBehindACanceledPutAppliesOnce,
	TestCanceledChainedWriteIsNotFailedWhileItCanApply,
	TestNewWriteWaitsUntilAChainIsWholeAgain,
	TestPendingWritesOfOneKeyShareARequest,
	TestWritesBeyondTheRequestLimitShareOne,
	TestWriteBehindAFailedCallStaysUnsent,
	TestBacklogOfEndedCallsDrainsInChains,
	TestForcingRegressionSeeds,
	TestSuccessorLogHidesNoGapBelowAConditionalWrite,
	TestConditionalWriteIsNotSentAboveAGapAfterARestart,
	TestConditionalWriteOutlivesThePendingWriteThatItExpected,
	TestCallThatEndsAfterItsWriteIsSavedSucceeds,
	TestConditionalAndLargeWritesAreNotChained,
}
