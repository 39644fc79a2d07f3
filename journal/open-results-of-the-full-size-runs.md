# The three open results of the full-size runs

The runs behind [time-budget.md](time-budget.md) left three failed checks unexplained. An independent, model-run test of the core reproduced each on one machine, with a control.
The original histories were not kept, so the match rests on the symptoms. The load generator was the obvious suspect for all three, and was the only cause of one.

| Result | Cause | At fault | Entry |
| --- | --- | --- | --- |
| 21 confirmed writes are in no attestation | A pipelined put applied with its chained signature, was resent with another, and returned as confirmed without being logged. It had operation number 0 | The Go SDK. The checker was right to fail, for a misleading reason | [Operations without a number](bug-checker-and-unnumbered-operations.md) |
| A version was read that no client wrote | A put timed out with one version, and later moved above its client's forced deletion. The history kept the first version | The load generator and the checker | [A moved put](bug-checker-misses-a-moved-put.md) |
| The last epoch has no verdict | On a convicted log, a put that had applied stayed `pending`, for the same reason as in the first row. Its client attested in every epoch, so the drain always lacked a verdict | The Go SDK and the drain. The ledger missed no verdict | [The drain](bug-drain-never-ends-on-a-convicted-log.md) |

None was a lost write or a wrong answer of the servers.

**A wrong guess.** The third was first put down to a write that [loses its version on a convicted log](bug-unconfirmed-conflict.md). Such a write does keep the drain from ending too, but in the reproduction each key had one writer, and the put had applied.

**The rule for the fixes.** No history with a real fault may start to pass. Twice the easy fix would have hidden the SDK's bug: to count an operation without a number as covered, and to stop waiting for pending writes. Both now have a failure of their own instead.
