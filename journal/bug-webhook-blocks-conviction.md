# One refused record kept convictions from a webhook

**Found by** the project's own review; an independent, model-run test reproduced it.

**Symptom.** A receiver answered 422 to `epoch-0`. No conviction was posted or printed in 70 s.

**Cause.** One loop printed and delivered the records in order, and retried without limit.

**Fix.** Printing has its own loop, which queues each conviction. Those are posted after every failed attempt, in rotation, so one that is refused blocks no other. Skipping a refused record was rejected, because a receiver's temporary 4xx would then lose it.

**Cost.** A conviction can arrive early and twice. The command follows the ledger twice. Other verdicts still wait behind a refused record.

**Tests.** `TestRefusedRecordsDoNotBlockAConviction`.
