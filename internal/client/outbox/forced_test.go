package outbox_test

import (
	"errors"
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/clienterror"
	"github.com/tallyrod/tallyrod/internal/client/outbox"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

// forEachForm runs test for a deletion with an ordinary signature, and for one without.
func forEachForm(t *testing.T, test func(h *forcingHarness, call outbox.CallID, id protocol.OperationID)) {
	for _, isSigned := range []bool{true, false} {
		h := newForcingHarness(t)
		call, id := h.startDeletion(isSigned)
		test(h, call, id)
	}
}

func TestLateDeletionIsForcedAndGetsItsReceipt(t *testing.T) {
	forEachForm(t, func(h *forcingHarness, call outbox.CallID, _ protocol.OperationID) {
		h.forceFor(2900 * time.Millisecond)
		h.expectEqual("copies before the delay", len(h.offered), 0)
		h.forceFor(200 * time.Millisecond)
		h.applyCopies()
		h.writeAsOtherClient("key", "later")
		result := h.finishCall(call)[0]
		h.expectError(result.Err, nil)
		h.expectEqual("the receipt is of the copy", result.Write.IsForced, true)
		h.expectEntries("[first deleted later]")
	})
}

func TestCopyIsNotOfferedBeforeItIsStored(t *testing.T) {
	forEachForm(t, func(h *forcingHarness, _ outbox.CallID, _ protocol.OperationID) {
		h.now += h.config.ForceDelay
		h.answerRound(h.handle(outbox.PollForcing{}).Rounds[0])
		h.now += time.Minute
		h.expectEqual("rounds before the commit", len(h.handle(outbox.PollForcing{}).Rounds), 0)
		h.commit()
		h.expectEqual("the copy is offered", h.handle(outbox.PollForcing{}).Rounds[0].Copy != nil, true)
	})
}

func TestFailedCallWaitsForTheMembers(t *testing.T) {
	forEachForm(t, func(h *forcingHarness, call outbox.CallID, _ protocol.OperationID) {
		h.handle(outbox.Detach{Call: call, Cause: clienterror.ErrViolation, AwaitsForcing: true})
		h.expectEqual("the call is done", h.poll(call).IsDone, false)
		h.forceFor(100 * time.Millisecond)
		err := h.finishCall(call)[0].Err
		h.expectError(err, clienterror.ErrDeletionForced)
		h.expectError(err, clienterror.ErrViolation)
		h.expectEntries("[first deleted]")
	})
}

func TestDeletionWithNeitherAVersionNorACopyFailsWithItsCall(t *testing.T) {
	h := newForcingHarness(t)
	call, _ := h.startDeletion(false)
	h.now += h.config.ForceDelay
	round := h.handle(outbox.PollForcing{}).Rounds[0]
	h.expectEqual("the outcome is unknown", errors.Is(h.endCall(call).Err, clienterror.ErrUnknownOutcome), false)
	h.answerRound(round)
	h.forceFor(time.Minute)
	h.resendFor(time.Minute)
	h.expectEntries("[first]")
}

func TestFullOutboxStopsNoForcedDeletion(t *testing.T) {
	h := newForcingHarness(t)
	h.config.MaxBytes = 1
	h.restart()
	call, _ := h.startDeletion(false)
	h.expectEqual("the call is done", h.runFor(call, 100*time.Millisecond), false)
	h.forceFor(100 * time.Millisecond)
	h.expectError(h.finishCall(call)[0].Err, clienterror.ErrDeletionForced)
	h.expectEntries("[first deleted]")
}

func TestClosingAfterACopyLeavesTheOutcomeUnknown(t *testing.T) {
	forEachForm(t, func(h *forcingHarness, call outbox.CallID, _ protocol.OperationID) {
		h.storeCopy()
		h.handle(outbox.Detach{Call: call, Cause: clienterror.ErrClosed})
		err := h.handle(outbox.Collect{Call: call}).Results[0].Err
		h.expectError(err, clienterror.ErrUnknownOutcome)
		h.expectEqual("it is reported as forced", errors.Is(err, clienterror.ErrDeletionForced), false)
	})
}

func TestDeletionIsForcedAfterItsCall(t *testing.T) {
	for _, obstacle := range []string{"deadline", "members", "restart", "size limit"} {
		h := newForcingHarness(t)
		call, _ := h.startDeletion(true)
		switch obstacle {
		case "members":
			h.areMembersDown = true
			h.forceFor(10 * time.Second)
		case "size limit":
			h.maxRequestBytes = -1
			h.runFor(call, time.Second)
		}
		h.expectError(h.endCall(call).Err, clienterror.ErrUnknownOutcome)
		if h.areMembersDown, h.received = false, nil; obstacle == "restart" {
			h.restart()
		}
		h.forceFor(5 * time.Second)
		h.expectEntries("[first deleted]")
	}
}

func TestDeletionThatIsForcedAfterItsCallIsCountedOnce(t *testing.T) {
	h := newForcingHarness(t)
	call, _ := h.startDeletion(true)
	h.endCall(call)
	h.areMembersDown = true
	h.forceFor(time.Minute)
	h.expectEqual("the count without members", h.CountForcedDeletions(), uint64(0))
	h.areMembersDown = false
	h.forceFor(5 * time.Minute)
	h.expectEqual("the count", h.CountForcedDeletions(), uint64(1))
	h.restart()
	h.forceFor(5 * time.Minute)
	h.expectEqual("the count after a restart", h.CountForcedDeletions(), uint64(1))
}

func TestShortRunForcesAStoredDeletion(t *testing.T) {
	h := newForcingHarness(t)
	call, _ := h.startDeletion(true)
	h.endCall(call)
	h.restart()
	h.forceFor(time.Second)
	h.expectEqual("a copy is offered", len(h.offered) > 0, true)
}

func TestStoredDeletionFailsWithoutSearchingEveryVersion(t *testing.T) {
	h := newForcingHarness(t)
	call, id := h.startDeletion(true)
	h.endCall(call)
	h.restart()
	for range 500 {
		h.writeAsOtherClient("key", "other")
	}
	h.resendFor(50 * time.Millisecond) // Each request takes 10 ms.
	h.expectState(id, outbox.Failed)
}

// submitConditionalDeletion starts a call that deletes "key" if it has expectedVersion.
func (h *forcingHarness) submitConditionalDeletion(expectedVersion uint64) outbox.CallID {
	deletion := h.newPut("key", "deleted")
	deletion.IsConditional, deletion.ExpectedVersion = true, expectedVersion
	return h.submit(deletion)
}

// The provider keeps the put, and applies it before or after the copy.
func TestConditionalDeletionIsForcedBehindARefusedPut(t *testing.T) {
	for _, isPutApplied := range []bool{false, true} {
		h := newForcingHarness(t)
		h.isBlocked = true
		first, second := h.put("key", "refused").Write.OperationID, h.put("key", "queued").Write.OperationID
		call := h.submitConditionalDeletion(1)
		h.forceFor(4 * time.Second)
		h.expectEqual("a copy is offered", len(h.offered) > 0, true)
		h.expectState(first, outbox.Withdrawn)
		h.expectState(second, outbox.Failed)
		if h.isBlocked = false; isPutApplied {
			h.replayReceived()
			h.expectError(h.finishCall(call)[0].Err, clienterror.ErrConflict)
			h.expectState(first, outbox.Receipted)
			h.expectEntries("[first refused]")
		} else {
			h.expectEntries("[first deleted]")
			h.expectError(h.finishCall(call)[0].Err, nil)
			h.expectState(first, outbox.Failed)
		}
	}
}

// The provider never says that the put has its version, or that another client's write has.
func TestConditionalDeletionIsForcedOverTheVersionOfAPendingPut(t *testing.T) {
	for _, value := range []string{"kept", "other"} {
		h := newForcingHarness(t)
		h.isBlocked = true
		h.put("key", "kept")
		if value == "other" {
			h.writeAsOtherClient("key", value)
		}
		h.replayReceived()
		call := h.submitConditionalDeletion(2)
		h.forceFor(4 * time.Second)
		h.expectEntries("[first " + value + " deleted]")
		h.isBlocked = false
		h.expectError(h.finishCall(call)[0].Err, nil)
	}
}

func TestConditionalDeletionIsForcedBehindAnUnsignedPut(t *testing.T) {
	h := newForcingHarness(t)
	put := h.submit(h.newPut("key", "unsigned"))
	h.submitConditionalDeletion(1)
	h.forceFor(4 * time.Second)
	h.expectError(h.finishCall(put)[0].Err, clienterror.ErrUnavailable)
	h.expectEntries("[first deleted]")
}

// The members lack version 2, which only a private branch has. The put could apply above a deletion that takes it.
func TestConditionalDeletionIsNotForcedBelowASentPut(t *testing.T) {
	h := newForcingHarness(t)
	h.handle(outbox.VersionRead{Key: "key", Version: 2})
	h.isBlocked = true
	h.put("key", "kept")
	h.restart()
	h.submitConditionalDeletion(1)
	h.forceFor(10 * time.Second)
	h.expectEntries("[first]")
}

func TestConditionalDeletionStopsNoEarlierDeletion(t *testing.T) {
	h := newForcingHarness(t)
	call, id := h.startDeletion(true)
	h.endCall(call)
	h.submitConditionalDeletion(1)
	h.now += h.config.ForceDelay
	h.answerRound(h.handle(outbox.PollForcing{}).Rounds[1])
	h.commit()
	h.expectState(id, outbox.Pending)
}

// A query that waits for a silent member holds one of the slots.
func TestQueryIsDecidedWithoutASilentMember(t *testing.T) {
	newResponse := func(version, registrationVersion uint64, hasOperation bool) protocol.ForceResponse {
		return protocol.ForceResponse{KeyState: protocol.KeyState{Version: version, RegistrationVersion: registrationVersion, WriteNonce: format2Nonce}, HasOperation: hasOperation}
	}
	current, lagging, holder := newResponse(2, 1, false), newResponse(1, 1, false), newResponse(2, 1, true)
	for name, test := range map[string]struct {
		responses []protocol.ForceResponse
		isDecided bool
	}{
		"equal claims":           {[]protocol.ForceResponse{current, current, current}, true},
		"one lagging member":     {[]protocol.ForceResponse{current, lagging, current}, true},
		"two holders":            {[]protocol.ForceResponse{holder, current, holder}, true},
		"no quorum":              {[]protocol.ForceResponse{current, current}, false},
		"two lagging members":    {[]protocol.ForceResponse{lagging, current, lagging}, false},
		"one later registration": {[]protocol.ForceResponse{current, current, newResponse(2, 2, false)}, false},
		"one holder":             {[]protocol.ForceResponse{current, holder, current}, false},
	} {
		if isDecided := new(outbox.ForceRound).IsDecided(test.responses, 3); isDecided != test.isDecided {
			t.Errorf("%s: IsDecided returns %t; expected %t", name, isDecided, test.isDecided)
		}
	}
}

func TestRoundWaitsForALateMemberUnlessItIsTheFirstAndShowsARecord(t *testing.T) {
	h := newForcingHarness(t)
	h.startDeletion(false)
	h.now += h.config.ForceDelay
	absent, present := protocol.ForceResponse{}, protocol.ForceResponse{KeyState: protocol.KeyState{Version: 1}}
	first := h.handle(outbox.PollForcing{}).Rounds[0]
	h.expectEqual("the first round waits with two records", first.NeedsLateMember([]protocol.ForceResponse{absent, present, present}, 3), false)
	h.expectEqual("the first round waits with one record", first.NeedsLateMember([]protocol.ForceResponse{absent, absent, present}, 3), true)
	h.answerRound(first)
	h.commit()
	second := h.handle(outbox.PollForcing{}).Rounds[0]
	h.expectEqual("the second round waits", second.NeedsLateMember([]protocol.ForceResponse{absent, present, present}, 3), true)
}

func TestForcingOutlastsAFailureOfTheSigner(t *testing.T) {
	forEachForm(t, func(h *forcingHarness, call outbox.CallID, _ protocol.OperationID) {
		h.isSignerFailing = true
		h.forceFor(5 * time.Second)
		h.expectEqual("copies without a signature", len(h.offered), 0)
		h.isSignerFailing = false
		h.forceFor(3 * time.Second)
		h.expectError(h.endCall(call).Err, clienterror.ErrDeletionForced)
	})
}

// The provider applies the put after both calls have ended, and never says so.
func TestDeletionIsForcedOverItsClientsKeptPut(t *testing.T) {
	for _, value := range []string{"kept", "other"} {
		h := newForcingHarness(t)
		h.isBlocked, h.areMembersDown = true, true
		h.put("key", "kept")
		call := h.submit(h.newPut("key", "deleted"))
		h.runFor(call, time.Second)
		h.endCall(call)
		if value == "kept" {
			h.replayReceived()
		} else {
			h.writeAsOtherClient("key", value)
		}
		h.areMembersDown = false
		h.forceFor(5 * time.Second)
		h.expectEntries(map[string]string{"kept": "[first kept deleted]", "other": "[first other]"}[value])
	}
}

func TestDeletionWithAnUnconfirmedReceiptIsForced(t *testing.T) {
	h := newForcingHarness(t)
	call, _ := h.startDeletion(true)
	h.policyErr = clienterror.ErrUnconfirmed
	h.runFor(call, 100*time.Millisecond)
	h.log["key"], h.received = h.log["key"][:1], nil // The receipt is of a private branch.
	h.forceFor(time.Second)
	result := h.finishCall(call)[0]
	h.expectEqual("state", result.State, outbox.Receipted)
	h.expectError(result.Err, clienterror.ErrDeletionForced)
	h.expectEntries("[first deleted]")
}

func TestRunningDeletionRaisesItsLimitPastOtherWrites(t *testing.T) {
	h := newForcingHarness(t)
	h.keepsVoidCopies = true
	h.startDeletion(true)
	h.forceFor(4 * time.Second)
	h.writeAsOtherClient("key", "a")
	h.writeAsOtherClient("key", "b")
	h.forceFor(2 * time.Second)
	h.expectEntries("[first a b deleted]")
}

// The cancellation moves the deletion down to version 2, although its chained signature has applied as version 3.
func TestDeletionBehindACanceledPutIsNotForcedAgain(t *testing.T) {
	h := newForcingHarness(t)
	sends := h.startSends("put", "deleted")
	h.losesResponses = true
	h.performSends(sends...)
	h.withdraw(sends[0].request.Writes[0].Write.OperationID)
	h.writeAsOtherClient("key", "later")
	h.forceFor(10 * time.Second)
	h.expectEqual("a copy is offered", len(h.offered) > 0, true)
	h.expectEntries("[first put deleted later]")
}

func TestDeletionThatAMigrationHasAppliedIsNotForcedAgain(t *testing.T) {
	forEachForm(t, func(h *forcingHarness, call outbox.CallID, _ protocol.OperationID) {
		h.forceFor(4 * time.Second)
		h.applyCopies()
		h.startSuccessor()
		h.writeAsOtherClient("key", "later")
		h.forceFor(10 * time.Second)
		h.expectError(h.finishCall(call)[0].Err, clienterror.ErrUnknownOutcome)
		h.expectEntries("[first deleted later]")
	})
}

func TestDeletionThatAMigrationHasMissedAppliesInTheSuccessor(t *testing.T) {
	for _, hasCaller := range []bool{true, false} {
		forEachForm(t, func(h *forcingHarness, call outbox.CallID, _ protocol.OperationID) {
			h.storeCopy()
			if h.startSuccessor(); hasCaller {
				h.forceFor(time.Second)
			} else {
				h.endCall(call)
				h.resendFor(time.Minute)
			}
			h.expectEntries("[first deleted]")
		})
	}
}

// The successor lacks the version that the deletion knew, and gives it to another client.
func TestDeletionWithoutACallerIsNotForcedOverAWriteOfASuccessor(t *testing.T) {
	h := newForcingHarness(t)
	h.writeAsOtherClient("key", "lost")
	h.handle(outbox.VersionRead{Key: "key", Version: 2})
	call, _ := h.startDeletion(true)
	h.endCall(call)
	h.log["key"] = h.log["key"][:1]
	h.startSuccessor()
	h.writeAsOtherClient("key", "later")
	h.forceFor(time.Minute)
	h.expectEntries("[first later]")
}

// A revocation times out before the members get its copy. Days later, the owner has registered the name elsewhere.
func TestCopyIsNotOfferedOverAWriteThatFollowedItsCall(t *testing.T) {
	for _, interruption := range []string{"restart", "sleep", "pause"} {
		forEachForm(t, func(h *forcingHarness, call outbox.CallID, _ protocol.OperationID) {
			h.storeCopy()
			h.endCall(call)
			switch h.now += time.Millisecond; interruption {
			case "restart":
				h.restart()
			case "sleep":
				h.handle(outbox.ClockSuspended{})
			default:
				h.now += time.Minute
			}
			h.writeAsOtherClient("key", "later")
			h.forceFor(time.Minute)
			h.resendFor(time.Minute)
			h.forceFor(time.Minute)
			h.expectEntries("[first later]")
		})
	}
}

// The members read the key, another client then writes it, and the round ends only after that.
func TestCopyIsNotOfferedOnTheAnswerOfALongRound(t *testing.T) {
	for _, isSuspended := range []bool{false, true} {
		h := newForcingHarness(t)
		call, _ := h.startDeletion(true)
		h.endCall(call)
		h.received, h.now = nil, h.now+h.config.ForceDelay
		round := h.handle(outbox.PollForcing{}).Rounds[0]
		if h.now += time.Millisecond; isSuspended {
			h.handle(outbox.ClockSuspended{})
		} else {
			h.now += h.config.MaxQueryAge
		}
		h.answerRound(round)
		h.commit()
		h.writeAsOtherClient("key", "later")
		h.forceFor(time.Minute)
		h.expectEntries("[first later]")
	}
}

// One member lies and one lags, so only one of the three claims has the confirmed write.
func TestCopyIsNotOfferedOverAWriteThatOneClaimShows(t *testing.T) {
	for _, value := range []string{"kept", "later"} {
		h := newForcingHarness(t)
		if h.isBlocked = true; value == "kept" {
			h.put("key", value)
		}
		call := h.submit(h.newPut("key", "deleted"))
		h.poll(call)
		h.handle(outbox.RequestFailed{Call: call, Err: errTimeout, IsRetryable: true})
		if h.endCall(call); value == "kept" {
			h.replayReceived()
		} else {
			h.writeAsOtherClient("key", value)
		}
		h.editResponses = func(responses []protocol.ForceResponse) []protocol.ForceResponse {
			old := protocol.ForceResponse{KeyState: protocol.KeyState{Version: 1, WriteNonce: format2Nonce}}
			return []protocol.ForceResponse{old, old, responses[0]}
		}
		h.forceFor(time.Minute)
		h.expectEqual("a copy is offered", len(h.offered) > 0, value == "kept")
	}
}

func TestDeletionWithoutACallerIsForcedAtSlowMembers(t *testing.T) {
	testutil.RequireNoError(t, checkForcingAtSlowMembers(t, 2750*time.Millisecond))
}

// Such an answer may precede another client's confirmed write by as long as its round has taken.
func TestDeletionWithoutACallerIsForcedAtMembersThatTakeFourSeconds(t *testing.T) {
	testutil.ExpectFailure(t, checkForcingAtSlowMembers(t, 4*time.Second))
}

func checkForcingAtSlowMembers(t *testing.T, roundDuration time.Duration) error {
	h := newForcingHarness(t)
	call, _ := h.startDeletion(true)
	h.endCall(call)
	h.now += h.config.ForceDelay
	for range 10 {
		round := h.handle(outbox.PollForcing{}).Rounds[0]
		if round.Copy != nil {
			return nil
		}
		h.now += roundDuration
		h.answerRound(round)
		h.commit()
	}
	return fmt.Errorf("10 rounds of %s have offered no copy", roundDuration)
}

func TestRestoredBackupDoesNotDeleteTwice(t *testing.T) {
	for _, hasCopy := range []bool{true, false} {
		forEachForm(t, func(h *forcingHarness, call outbox.CallID, id protocol.OperationID) {
			if hasCopy {
				h.storeCopy()
			} else if _, hasEntry := h.FindWrite(id); !hasEntry {
				return
			}
			h.endCall(call)
			backup := maps.Clone(h.records)
			h.forceFor(5 * time.Second)
			h.writeAsOtherClient("key", "concurrent")
			h.applyCopies()
			h.writeAsOtherClient("key", "later")
			h.records = backup
			h.restart()
			h.forceFor(time.Minute)
			h.resendFor(time.Minute)
			h.expectState(id, outbox.Receipted)
			h.expectEntries("[first concurrent deleted later]")
		})
	}
}

func TestPutWaitsForTheOutcomeOfACopy(t *testing.T) {
	for _, isRestarted := range []bool{true, false} {
		forEachForm(t, func(h *forcingHarness, call outbox.CallID, _ protocol.OperationID) {
			h.forceFor(4 * time.Second)
			if h.endCall(call); isRestarted {
				h.restart()
			}
			h.areMembersDown, h.refusingReplicas = true, map[string]protocol.ErrorCode{"a": protocol.CodeUnavailable, "b": protocol.CodeUnavailable, "c": protocol.CodeUnavailable}
			early := h.put("key", "early")
			h.expectError(early.Err, clienterror.ErrDeletionPending)
			h.expectEqual("state", early.State, "")
			h.refusingReplicas = nil
			h.applyCopies()
			h.expectError(h.put("key", "last").Err, nil)
			h.expectEntries("[first deleted last]")
		})
	}
}

// The put has a version before the deletion is forced. The deletion then loses its own, and the put would move up to the copy's limit.
func TestSignedPutIsNotSentWhileACopyCouldReplaceIt(t *testing.T) {
	h := newForcingHarness(t)
	sends := h.startSends("deleted", "last")
	h.writeAsOtherClient("key", "a")
	h.writeAsOtherClient("key", "b")
	h.forceFor(4 * time.Second)
	h.handle(outbox.RequestFailed{Call: sends[0].call, Err: errTimeout, IsRetryable: true})
	h.endCall(sends[0].call)
	h.performSends(sends[1])
	h.expectEqual("the put is done before the copy has applied", h.runFor(sends[1].call, 5*time.Second), false)
	h.applyCopies()
	h.expectError(h.finishCall(sends[1].call)[0].Err, nil)
	h.expectEntries("[first a b deleted last]")
}

func TestCopyWithoutAProvableOutcomeBlocksNoPut(t *testing.T) {
	forEachForm(t, func(h *forcingHarness, call outbox.CallID, id protocol.OperationID) {
		h.forceFor(4 * time.Second)
		h.endCall(call)
		h.applyCopies()
		h.writeAsOtherClient("key", "later")
		h.prunedVersions["key"], h.refusingReplicas = uint64(len(h.log["key"])), map[string]protocol.ErrorCode{"a": protocol.CodePruned}
		h.expectError(h.put("key", "last").Err, nil)
		h.expectState(id, outbox.Superseded)
		h.expectEntries("[first deleted later last]")
	})
}

func TestCopyThatWasNeverOfferedBlocksNoConditionalPut(t *testing.T) {
	forEachForm(t, func(h *forcingHarness, call outbox.CallID, _ protocol.OperationID) {
		h.storeCopy()
		h.endCall(call)
		h.restart()
		h.writeAsOtherClient("key", "other")
		h.forceFor(time.Minute)
		h.resendFor(time.Minute)
		put := h.newPut("key", "last")
		put.IsConditional, put.ExpectedVersion = true, 2
		h.expectError(h.runCall(put)[0].Err, nil)
		h.expectEntries("[first other last]")
	})
}

func TestDeletionWithoutAVersionReplacesUnchainedPutsThatTheProviderHasKept(t *testing.T) {
	h := newForcingHarness(t)
	h.startDeletion(false)
	h.forceFor(4 * time.Second)
	h.writeAsOtherClient("key", "a")
	h.writeAsOtherClient("key", "b")
	h.expectEntries("[first a b deleted]")
}

// Two other writes make the limited copy void, and the client stops before it has offered the unlimited one.
func TestPutEndsAnUnlimitedCopyThatWasNeverOffered(t *testing.T) {
	h := newForcingHarness(t)
	h.startDeletion(false)
	h.storeCopy()
	h.answerRound(h.handle(outbox.PollForcing{}).Rounds[0])
	h.commit()
	h.restart()
	h.writeAsOtherClient("key", "a")
	h.writeAsOtherClient("key", "b")
	h.forceFor(time.Minute)
	h.expectEntries("[first a b]")
	put := h.submit(h.newPut("key", "last"))
	h.forceFor(time.Second)
	h.applyCopies()
	h.expectError(h.finishCall(put)[0].Err, nil)
	h.expectEntries("[first a b deleted last]")
}

func TestLaterDeletionDoesNotWaitForAVoidCopy(t *testing.T) {
	h := newForcingHarness(t)
	call, _ := h.startDeletion(true)
	h.forceFor(4 * time.Second)
	h.endCall(call)
	h.writeAsOtherClient("key", "a")
	h.writeAsOtherClient("key", "b")
	second, _ := h.startDeletion(false)
	h.forceFor(4 * time.Second)
	h.expectError(h.endCall(second).Err, clienterror.ErrDeletionForced)
	h.expectEntries("[first a b deleted]")
}

// The provider applies the first deletion, before or after the members have its copy, and withholds the response.
func TestLaterDeletionDoesNotWaitForAnAppliedOne(t *testing.T) {
	for _, hasCopy := range []bool{false, true} {
		h := newForcingHarness(t)
		h.keepsVoidCopies = hasCopy
		first, _ := h.startDeletion(true)
		if hasCopy {
			h.forceFor(4 * time.Second)
		}
		h.replayReceived()
		h.writeAsOtherClient("key", "second")
		h.handle(outbox.VersionRead{Key: "key", Version: 3})
		second, _ := h.startDeletion(false)
		h.forceFor(4 * time.Second)
		h.expectError(h.endCall(second).Err, clienterror.ErrDeletionForced)
		h.applyCopies()
		h.writeAsOtherClient("key", "later")
		h.forceFor(4 * time.Second)
		result := h.finishCall(first)[0]
		h.expectError(result.Err, nil)
		h.expectEqual("version of the first deletion", result.Write.Version, 2)
		h.expectEntries("[first deleted second deleted later]")
	}
}

// The first deletion has a copy, and has applied with its ordinary signature.
func TestConditionalDeletionDoesNotWaitForAnAppliedOne(t *testing.T) {
	for _, hasCaller := range []bool{true, false} {
		h := newForcingHarness(t)
		first, firstID := h.startDeletion(true)
		h.forceFor(4 * time.Second)
		if !hasCaller {
			h.endCall(first)
		}
		h.replayReceived()
		h.writeAsOtherClient("key", "second")
		h.handle(outbox.VersionRead{Key: "key", Version: 3})
		second := h.submitConditionalDeletion(3)
		h.forceFor(4 * time.Second)
		h.expectEntries("[first deleted second deleted]")
		h.writeAsOtherClient("key", "later")
		h.forceFor(4 * time.Second)
		if hasCaller {
			h.expectError(h.finishCall(first)[0].Err, nil)
		}
		h.expectError(h.finishCall(second)[0].Err, nil)
		h.expectState(firstID, outbox.Receipted)
		h.expectEntries("[first deleted second deleted later]")
	}
}

// The first copy could replace version 2, but is never offered, because that write may have followed its call.
func TestConditionalDeletionDoesNotWaitForACopyThatItMakesVoid(t *testing.T) {
	h := newForcingHarness(t)
	first, _ := h.startDeletion(true)
	h.storeCopy()
	h.endCall(first)
	h.restart()
	h.writeAsOtherClient("key", "other")
	second := h.submitConditionalDeletion(2)
	h.forceFor(4 * time.Second)
	h.expectEntries("[first other deleted]")
	h.expectError(h.finishCall(second)[0].Err, nil)
}

// The first copy would replace the tombstone of the conditional deletion.
func TestConditionalDeletionWaitsForACopyThatCouldFollowIt(t *testing.T) {
	for _, isUnlimited := range []bool{false, true} {
		h := newForcingHarness(t)
		first, _ := h.startDeletion(!isUnlimited)
		h.forceFor(4 * time.Second)
		h.endCall(first)
		if isUnlimited {
			h.writeAsOtherClient("key", "other")
		}
		h.offered = nil
		h.submitConditionalDeletion(uint64(len(h.log["key"])))
		h.forceFor(4 * time.Second)
		for _, offered := range h.offered {
			h.expectEqual("a conditional copy is offered", offered.MaxChainStart == offered.Version, false)
		}
	}
}

// The first copy is void until its limit has passed the version that another client holds.
func TestLaterDeletionWaitsWhileAnEarlierOneRaisesItsLimit(t *testing.T) {
	h := newForcingHarness(t)
	_, firstID := h.startDeletion(true)
	h.writeAsOtherClient("key", "a")
	h.writeAsOtherClient("key", "b")
	h.startDeletion(false)
	h.storeCopy()
	h.now += time.Second // The second deletion is due again before the first offer.
	rounds := h.handle(outbox.PollForcing{}).Rounds
	h.expectEqual("round count", len(rounds), 1)
	h.answerRound(rounds[0])
	h.forceFor(5 * time.Second)
	for _, offered := range h.offered {
		h.expectEqual("the copy is of the first deletion", offered.OperationID == firstID, true)
	}
	h.expectEntries("[first a b deleted]")
}

// The provider applies the second copy first, and then another client writes the key.
func TestEarlierCopyCannotApplyAfterALaterOne(t *testing.T) {
	h := newForcingHarness(t)
	call, _ := h.startDeletion(false)
	h.now += h.config.ForceDelay
	round := h.handle(outbox.PollForcing{}).Rounds[0]
	responses := make([]protocol.ForceResponse, 3)
	for index := range responses {
		responses[index].KeyState = protocol.KeyState{Version: 1, WriteNonce: format2Nonce}
	}
	h.handle(outbox.ForceAnswered{Deletion: round.Deletion, Responses: responses, Quorum: 3, VersionSkip: 500})
	h.forceFor(time.Second)
	h.endCall(call)
	h.startDeletion(false)
	h.forceFor(4 * time.Second)
	all := h.offered
	h.offered = all[len(all)-1:]
	h.applyCopies()
	h.writeAsOtherClient("key", "later")
	h.offered = all
	h.expectEntries("[first deleted later]")
}

func TestOverlappingDeletionsShareOneCopy(t *testing.T) {
	h := newForcingHarness(t)
	first, _ := h.startDeletion(false)
	second, _ := h.startDeletion(false)
	h.forceFor(4 * time.Second)
	h.applyCopies()
	h.forceFor(2 * time.Second)
	h.expectError(h.finishCall(first)[0].Err, nil)
	h.expectError(h.finishCall(second)[0].Err, nil)
	h.expectEntries("[first deleted deleted]")
}

func TestPutBeforeAForcedDeletionTakesNoLaterVersion(t *testing.T) {
	h := newForcingHarness(t)
	h.writeAsOtherClient("key", "other")
	sends := h.startSends("a", "b")
	unsigned := h.submit(h.newPut("key", "c"))
	call, _ := h.startDeletion(false)
	h.forceFor(4 * time.Second)
	h.applyCopies()
	h.writeAsOtherClient("key", "later")
	h.performSends(sends[1], sends[0])
	h.expectError(h.finishCall(sends[0].call)[0].Err, clienterror.ErrConflict)
	h.expectError(h.finishCall(sends[1].call)[0].Err, clienterror.ErrConflict)
	h.expectError(h.finishCall(unsigned)[0].Err, clienterror.ErrUnavailable)
	h.expectError(h.finishCall(call)[0].Err, nil)
	h.expectEntries("[first other deleted later]")
}

func TestCancellationBeforeTheCopyPreventsIt(t *testing.T) {
	h := newForcingHarness(t)
	h.isBlocked = true
	h.put("key", "kept")
	deletion := h.newPut("key", "deleted")
	call := h.submit(deletion)
	h.performRequest(call, h.poll(call).Request)
	round := h.handle(outbox.PollForcing{}).Rounds[0]
	h.expectError(h.cancel(deletion.OperationID).Err, nil)
	h.answerRound(round)
	h.forceFor(time.Minute)
	h.expectError(h.finishCall(call)[0].Err, outbox.ErrWithdrawn)
	h.expectEntries("[first kept]")
}

func TestWithdrawnDeletionIsNotForced(t *testing.T) {
	h := newForcingHarness(t)
	_, id := h.startDeletion(true)
	h.expectEqual("state", h.withdraw(id).State, outbox.Withdrawn)
	h.forceFor(time.Minute)
	h.expectEqual("copy count", len(h.offered), 0)
}

// The deletion has lost a version and is unsent again, when the application reads a write that has followed its copy.
func TestDeletionIsNotSignedAboveItsCopy(t *testing.T) {
	h := newForcingHarness(t)
	call, _ := h.startDeletion(true)
	h.writeAsOtherClient("key", "other")
	h.forceFor(4 * time.Second)
	h.performRequest(call, h.poll(call).Request)
	h.applyCopies()
	h.writeAsOtherClient("key", "later")
	h.handle(outbox.VersionRead{Key: "key", Version: uint64(len(h.log["key"]))})
	h.expectError(h.finishCall(call)[0].Err, nil)
	h.expectEntries("[first other deleted later]")
}

func TestDeletionWithACopyCannotBeCanceled(t *testing.T) {
	forEachForm(t, func(h *forcingHarness, _ outbox.CallID, id protocol.OperationID) {
		h.storeCopy()
		h.restart()
		h.expectError(h.cancel(id).Err, clienterror.ErrUnknownOutcome)
		h.expectState(id, outbox.Pending)
		h.forceFor(4 * time.Second)
		h.expectError(h.cancel(id).Err, clienterror.ErrDeletionForced)
		h.expectEntries("[first deleted]")
	})
}

func TestDeletionThatLosesItsVersionIsNotFailedWhileItsCopyCanApply(t *testing.T) {
	h := newForcingHarness(t)
	call, id := h.startDeletion(true)
	h.forceFor(4 * time.Second)
	h.endCall(call)
	h.restart()
	h.writeAsOtherClient("key", "other")
	h.resendFor(time.Minute)
	h.expectState(id, outbox.Superseded)
	h.expectEntries("[first other deleted]")
}

func TestDeletionPassesACopyWhoseVersionAnotherWriteHolds(t *testing.T) {
	forEachForm(t, func(h *forcingHarness, call outbox.CallID, _ protocol.OperationID) {
		h.forceFor(4 * time.Second)
		h.log["key"] = appendHolder(h.log["key"], protocol.Write{Key: "key", Version: 500, Tombstone: true, IsForced: true})
		h.writeAsOtherClient("key", "other")
		result := h.finishCall(call)[0]
		h.expectError(result.Err, nil)
		h.expectEqual("version", result.Write.Version, 502)
	})
}

func TestConditionalDeletionIsForcedOnlyOverTheExpectedVersion(t *testing.T) {
	for _, isSigned := range []bool{true, false} {
		for _, writtenAt := range []string{"never", "before", "after"} {
			h := newForcingHarness(t)
			deletion := h.newPut("key", "deleted")
			deletion.IsConditional, deletion.ExpectedVersion = true, 1
			call := h.submit(deletion)
			if isSigned {
				h.poll(call)
				h.handle(outbox.RequestFailed{Call: call, Err: errTimeout, IsRetryable: true})
			}
			if writtenAt == "before" {
				h.writeAsOtherClient("key", "other")
			}
			if h.forceFor(4 * time.Second); writtenAt == "after" {
				h.writeAsOtherClient("key", "other")
				h.log["key"][1].SetPredecessor(&h.log["key"][0])
				h.forceFor(4 * time.Second)
			}
			if writtenAt == "never" {
				h.expectEntries("[first deleted]")
				h.expectError(h.finishCall(call)[0].Err, nil)
			} else {
				h.expectEntries("[first other]")
				h.expectError(h.finishCall(call)[0].Err, clienterror.ErrConflict)
			}
		}
	}
}

func TestCopyOfAReplacedOwnerKeyBlocksNoWriteOfTheNextKey(t *testing.T) {
	forEachForm(t, func(h *forcingHarness, _ outbox.CallID, _ protocol.OperationID) {
		h.forceFor(4 * time.Second)
		h.replacedSigner, h.config.Signer = h.config.Signer, protocol.PublicKey{2}
		h.restart()
		h.forceFor(4 * time.Second)
		h.expectError(h.put("key", "last").Err, nil)
		h.expectEntries("[first last]")
	})
}

func TestEveryDeletionOfABatchIsForcedAndARevocationNeedsNoSlot(t *testing.T) {
	h := newForcingHarness(t)
	keys := []string{protocol.RegistrationPrefix + "name"}
	for index := range 3 * h.config.MaxForcingSlots {
		keys = append([]string{fmt.Sprint("key", index)}, keys...)
	}
	var deletions []outbox.Mutation
	for _, key := range keys {
		h.writeAsOtherClient(key, "value")
		deletions = append(deletions, h.newPut(key, "deleted"))
	}
	call := h.submit(deletions...)
	h.now += h.config.ForceDelay
	rounds := h.handle(outbox.PollForcing{}).Rounds
	h.expectEqual("round count", len(rounds), h.config.MaxForcingSlots+1)
	h.expectEqual("key of the first round", rounds[0].Key, keys[len(keys)-1])
	for _, round := range rounds {
		h.answerRound(round)
	}
	h.forceFor(200 * time.Millisecond)
	h.handle(outbox.Detach{Call: call, Cause: errTimeout})
	for _, result := range h.handle(outbox.Collect{Call: call}).Results {
		h.expectError(result.Err, clienterror.ErrDeletionForced)
	}
}

// The nodes' retention is shorter than VersionLifetime, so the deletion is sent for a version whose entry is already pruned.
func TestDeletionWithACachedVersionAppliesAfterAShortRetention(t *testing.T) {
	h := newForcingHarness(t)
	h.writeAsOtherClient("key", "second")
	h.writeAsOtherClient("key", "third")
	h.now, h.prunedVersions["key"] = h.now+time.Minute, 3
	h.refusingReplicas = map[string]protocol.ErrorCode{"a": protocol.CodePruned, "b": protocol.CodePruned, "c": protocol.CodePruned}
	result := h.put("key", "deleted")
	if result.State != outbox.Superseded {
		h.refusingReplicas = nil
		h.resendFor(time.Minute)
	}
	var err error
	if values := h.listValues("key"); values[len(values)-1] != "deleted" {
		err = fmt.Errorf("the deletion is %s, and the values are %v", result.State, values)
	}
	testutil.ExpectFailure(t, err)
}

// startReleasedDeletion starts a deletion that expects the last of putCount pending puts, of which the first is withdrawn for lack of space.
func (h *forcingHarness) startReleasedDeletion(putCount uint64) (outbox.CallID, protocol.OperationID) {
	h.isBlocked = true
	for index := range putCount {
		h.put("key", fmt.Sprint("put", index))
	}
	deletion := h.newPut("key", "deleted")
	deletion.IsConditional, deletion.ExpectedVersion = true, 1+putCount
	call := h.submit(deletion)
	h.isBlocked, h.maxRequestBytes, h.oversizeCode = false, 0, protocol.CodeNoSpace
	for _, expected := range []outbox.RequestKind{outbox.Send, outbox.Inspect} {
		request := h.poll(call).Request
		h.expectEqual("request kind", request.Kind, expected)
		h.performRequest(call, request)
	}
	h.commit()
	status, _ := h.FindWrite(deletion.OperationID)
	h.expectEqual("version of the deletion", status.Write.Version, 1+putCount)
	return call, deletion.OperationID
}

func TestReleasedDeletionReplacesNoWriteOfAnotherClient(t *testing.T) {
	for _, putCount := range []uint64{1, 2} {
		for _, otherCount := range []int{1, 2, 3} {
			if putCount == 1 && otherCount == 1 {
				continue // That write has the expected version.
			}
			t.Run(fmt.Sprintf("putCount=%d,otherCount=%d", putCount, otherCount), func(t *testing.T) {
				h := newForcingHarness(t)
				h.startReleasedDeletion(putCount)
				for range otherCount {
					h.writeAsOtherClient("key", "other")
				}
				h.forceFor(10 * time.Second)
				h.expectEqual("number of offers", len(h.offered), 0)
			})
		}
	}
}

func TestCopyOfAReleasedDeletionReplacesNoVersionAboveTheExpectedOne(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		for _, hasOtherWrite := range []bool{false, true} {
			t.Run(fmt.Sprintf("isRestarted=%t,hasOtherWrite=%t", isRestarted, hasOtherWrite), func(t *testing.T) {
				h := newForcingHarness(t)
				_, id := h.startReleasedDeletion(1)
				if isRestarted {
					h.restart()
				}
				h.forceFor(4 * time.Second)
				h.expectEqual("version of the copy", h.offered[0].Version, 3)
				entries, state := "[first deleted]", outbox.Receipted
				if hasOtherWrite {
					h.writeAsOtherClient("key", "second")
					h.writeAsOtherClient("key", "third")
					entries, state = "[first second third]", outbox.Failed
				}
				h.forceFor(4 * time.Second)
				h.applyCopies()
				h.restart()
				h.resendFor(time.Minute)
				h.expectEntries(entries)
				h.expectState(id, state)
			})
		}
	}
}

func TestReleasedDeletionFollowsItsPutIfThatAppliesBeforeTheCopy(t *testing.T) {
	h := newForcingHarness(t)
	call, _ := h.startReleasedDeletion(1)
	h.forceFor(4 * time.Second)
	h.replayReceived()
	h.expectError(h.finishCall(call)[0].Err, nil)
	h.expectEntries("[first put0 deleted]")
}

// The provider applies the put that it has refused, before or after the first copy, and no longer answers.
func TestReleasedDeletionIsForcedOverItsKeptPut(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		for _, delay := range []time.Duration{0, 4 * time.Second} {
			t.Run(fmt.Sprintf("isRestarted=%t,delay=%s", isRestarted, delay), func(t *testing.T) {
				h := newForcingHarness(t)
				_, id := h.startReleasedDeletion(1)
				if isRestarted {
					h.restart()
				}
				h.forceFor(delay)
				h.replayReceived()
				h.forceFor(10 * time.Second)
				h.expectEntries("[first put0 deleted]")
				h.restart()
				h.resendFor(time.Minute)
				h.expectState(id, outbox.Receipted)
			})
		}
	}
}

// The second put moves down too, and applies without an answer. A copy for its version could replace another client's write below the expected one.
func TestReleasedDeletionIsForcedOverTheSecondOfTwoPuts(t *testing.T) {
	h := newForcingHarness(t)
	call, _ := h.startReleasedDeletion(2)
	request := h.poll(call).Request
	h.commit()
	h.applyWrite(request.Writes[0].Write)
	h.expectEqual("values", h.listValues("key"), "[first put1]")
	h.forceFor(10 * time.Second)
	var err error
	if len(h.offered) == 0 {
		err = fmt.Errorf("no copy is offered over the values %v", h.listValues("key"))
	}
	testutil.ExpectFailure(t, err)
}

func TestEndedReleasedDeletionIsNotOfferedOverAnotherWrite(t *testing.T) {
	h := newForcingHarness(t)
	call, _ := h.startReleasedDeletion(1)
	h.storeCopy()
	h.endCall(call)
	h.writeAsOtherClient("key", "other")
	h.now += h.config.MaxQueryAge + time.Second
	h.forceFor(10 * time.Second)
	h.expectEqual("number of offers", len(h.offered), 0)
}

// The successor has lost version 1, and has given it to another client's write.
func TestReleasedDeletionGetsNoCopyForASuccessor(t *testing.T) {
	h := newForcingHarness(t)
	h.startReleasedDeletion(1)
	h.log["key"] = nil
	h.startSuccessor()
	h.writeAsOtherClient("key", "other")
	h.forceFor(10 * time.Second)
	h.expectEqual("number of offers", len(h.offered), 0)
}
