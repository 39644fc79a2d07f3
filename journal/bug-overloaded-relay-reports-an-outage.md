# A slow aggregator sends every session to a quorum of validators

**Found by** an independent, model-run reading of the last changes of the status check. **It is open:** its fix was undone.

**Symptom.** The provider and one aggregator both answer that the validators have signed no status, although those run. Each session that needs a status then dials a quorum of validators, at once and for an epoch.
With four validators whose answers took 700 ms to reach the servers and the aggregators, each of 5 commands dialed three.

**Cause.** A relay gives that answer whenever its batch has no signatures after 600 ms. It does not tell its own delay from an outage of the ledger, and a client cannot.

| Option | Outcome |
| --- | --- |
| The client ignores that answer while the members are overloaded | [First reads then failed in an outage of the ledger](outage-recovery.md) |
| The client then asks one validator's relay for 1.5 s before the quorum | Built in both SDKs. With paused validators and handshakes of 2 s, a command took 8 to 9 s instead of 6. With handshakes of 3 s, 1 of 8 failed, and the unchanged client comes as close as 10 s there |
| The relay remembers its last successful batch | An overloaded one may have none |
| An aggregator answers 503 if it has seen a new final block within 2 s and two blocks | Built in `b083395c`, and undone. Each of 5 commands dialed one validator, but a busy member keeps its turn, with the costs below |
| A longer batch while finality is recent | Not built. It would cover distant validators, but not a pause, and it changes the relay's cadence under overload |

| A new client's first read | With the 503 | Without |
| --- | --- | --- |
| Validators at a round trip of 700 ms | 7.6 to 9.1 s | 3.6 to 4.6 s |
| At 1.3 s; 1.6 s | 2; 3 of 8 fail | None fails |
| Under `wait`, just after all validators and two aggregators pause | 2 of 60 fail at 10 s | None of 60, and the slowest takes 9.1 s |

The first two rows are caused by the fix, and a faulty aggregator could give the old answer anyway, so it was undone. The third row looked decisive then, but [that read also fails without the fix](bug-read-outlasted-by-its-status-check.md), and 60 runs do not show a difference.

**Test.** `TestRelayWithLateSignaturesReportsNoOutage` is the expected failure.
