# An earlier put took effect after the same client's deletion

**Found by** an independent, model-run test of the Go SDK and the commands.

**Symptom.** After two timed-out puts, a deletion and two timed-out cancellations, the log had the first put, the deletion and then the second put.

**Cause.** The deletion was sent while an earlier write was unresolved. That write then moved above any withdrawn write of the client that turned out to be applied, also a later one.

**Fix.** Only the first pending write of a key is sent, and a write moves up only behind an earlier one ([write-outcomes.md](write-outcomes.md)).

**Cost.** One write of a key per round trip.

**Tests.** `TestEarlierPutNeverMovesAboveALaterDeletion`, `TestOutboxMatchesItsModel`.
