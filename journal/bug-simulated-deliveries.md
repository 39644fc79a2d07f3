# The simulated client dropped refused receipts and never accepted a late acknowledgment

**Found by** 19,000 new seeds of the deterministic simulator at `5d7d02a`, of which 9 failed.

**Symptom.** A victim's receipts contradicted the log, but no conviction followed (seeds 4013230, 4016030, 4017775 and 4017857) or none named the key (4007022).
A client never saw its attestation covered (4004705, 4009795, 4017865 and 4018835).

**Cause.** The simulator's driver of a delivery omitted two steps that both SDKs take.

| Trace | The SDKs | The model |
| --- | --- | --- |
| The provider withheld the write that the victim missed, so it was not confirmed. It then spent the budget for receipts before each upload, for all 3 s | Keep the attestation and its receipts for a retry, also in the next session | Never reported a failed upload to the core, which deleted the receipts |
| Two aggregators repeated their first epoch for a retried attestation, and the third acknowledged it 2 or more epochs later. The direct lane was full and the log convicted | Ask for the current epoch, and then accept the third acknowledgment | Refused it as a distant outlier in every session |

**Fix.** The model takes both steps. No production code changed. A client that holds refused receipts runs another session, even in a plan whose clients leave, and the check still requires the conviction and its key.
That session could hide an aggregator that refuses convicting receipts, so a new check fails as soon as one refuses a receipt that its replayed log contradicts.

The steps shift most schedules. With them enabled only for the victim, or only from slot 200 on, each of the 9 seeds keeps its schedule until then and passes.

**Still open.** If such a victim never returns, the cheat leaves no evidence and the epochs are `unverified`. This is the [known issue](bug-lost-receipts.md) of a read that misses only an unconfirmed write.
The model's view queries still do not wait for their uploads.

**Cost.** About 3 s of tests.

**Tests.** `TestRefusedReceiptsConvictInALaterSession` and `TestRetriedAttestationIsCoveredAfterAnOutage` fail without the model's step, and also without the session core's rule.
The mutant `budget_refuses_convicting_receipts` fails the new check.
