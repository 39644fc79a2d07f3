# A reopened TypeScript client could not decide its writes of a busy key

**Found by** an independent, model-run test of the clients.

**Symptom.** Two puts timed out, the client closed, and another wrote the key 100 times. After reopening, the cancellation of the queued put needed 6 calls, and the sent put ended `superseded` although nothing was pruned.

**Cause.** A store may be a [backup from during a call](bug-backup-during-call.md), and one inspection searches 16 later versions for a retry. A cancellation inspected only once.

**Fix.** A cancellation repeats its inspection while that makes progress.

**Still open.** Unlike Go, TypeScript does not store that a call has ended, so it assumes a retry of every restored write. That needs another stored field, and was not tried. The reported outcome is unknown, never false.

**Cost.** None.

**Tests.** `outbox-model.test.ts`, which also has the expected failure.
