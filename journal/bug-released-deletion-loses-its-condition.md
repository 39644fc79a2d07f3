# A conditional deletion removed another client's later writes

**Found by** an independent, model-run test of the clients, in both SDKs.

**Symptom.** The servers refused a put of version 2 for lack of space. The client then deleted the key with the expected version 2, and the provider stalled that request. Another client wrote versions 2 to 4. The deletion was forced, and removed version 4.

**Cause.** The outbox withdraws such a put, and lets the deletion move down to its version. It did that by marking the deletion as unconditional, which only meant that it may get another version. When [conditional deletions became forcible](bug-conditional-deletion-is-not-forced.md), the forcing read the same flag, signed a copy that skips versions, and raised its limit while the caller waited.
The models ran low disks only without forcing. The simulator had both, but its random refusals did not reach this order in 20,000 seeds.

**Fix.** The record also stores the deletion's original version. Its copy replaces only a version of its own log that it knew, or the expected one if that is the next. Any other number before its new version is not the one that its caller expected, so it proves nothing.

The first fix stored only a flag, and signed a copy for the lowered version. A second independent test showed that the provider could then apply the put that it had refused, and stay silent. The key had the expected version, and nothing was forced. Behind one put, the copy now has the original version, so it replaces the record both before and after that put.

**Left open.** Behind two or more puts, the deletion is not forced over one of them that applies without an answer. A copy cannot name the write that it replaces, so one for that version could remove another client's write below the expected version. `TestReleasedDeletionIsForcedOverTheSecondOfTwoPuts` is the expected failure.

| Other reader of the flag | Effect on such a deletion |
| --- | --- |
| Versions, and chains | It moves only to follow the client's own earlier writes |
| A retry after a conflict | Already required a call without a condition |
| The search after a restart | Covers more versions than it needs |

| Rejected | Reason |
| --- | --- |
| Lower the expected version, and keep the deletion conditional | Behind two puts, another client's write with the lowered number would meet the condition. It would also fail if the withdrawn put applied after all |
| Never force such a deletion | The provider could answer 424 to prevent the forcing |
| Take the condition from the call | A restarted client or another tab has no call, and its copy would replace the chain that starts at the next version |

**Format.** The Go record has one more flag and number, and the TypeScript entry one more trailing number. A pending deletion that 0.4 has already moved down lacks it, and is forced like an unconditional one whose call has ended.

**Tests.** `TestReleasedDeletionReplacesNoWriteOfAnotherClient` and the tests after it, whose traces the TypeScript outbox replays, and `TestForcingOutboxMatchesItsModelOnLowDisks`. A schedule of the simulator's workload `deletions` catches the mutant `12_released_deletion_loses_its_condition`.
