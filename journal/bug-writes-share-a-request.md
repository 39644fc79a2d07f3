# Overlapping writes of one key blocked, withdrew or overwrote others

**Found by** an independent, model-run test of the Go SDK and the commands, a second one of recorded histories, and the project's own records.

**Symptom.** A deletion stayed pending behind a put that got status 413, and later deleted another client's value. Canceling one of two overlapping puts withdrew the other. A resent second put replaced another client's deletion.

**Cause.** Both writes left in one request. The second could then neither get another version nor be kept from applying after whichever write took the first one's version.

**Fix.** A key has one write in flight ([write-outcomes.md](write-outcomes.md)). A second write that an earlier release has sent is withdrawn if another client takes the version before it.

A `withdrawn` write can still apply until its key has another version, because no message revokes a signature. `CancelWrite` takes that version, and reports success only afterwards.

**Failed attempts.** The model test found a hole in the first fix, in its seed 2,192: a queued write whose caller was reading again after a conflict kept its old signature in the store, and a crash then sent it. It is now stored with the version that it has lost.

**Cost.** One write of a key per round trip.

**Tests.** `TestDeletionAppliesBehindAnOverlappingPutThatIsTooLarge`, `TestCancelingOneOfTwoOverlappingPutsKeepsTheOther`, `TestOverlappingPutsDoNotUndoAnotherClientsDeletion`, `TestWritesOfTheSecondReleaseResume`.
