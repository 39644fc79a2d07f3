# The drain never ended on a convicted log

**Found by** a full-size run with cheats, and reproduced by an independent, model-run test of the core. It also failed `TestSimulateScoresCombinedCheats` on starved cores.

**Symptom.** The drain ran until its timeout, and G4 then often failed with "no verdict" for the last epoch.

**Cause.** A client with a pending write reads its key again and again, and so attests in every epoch. A verdict comes later than the next attestation, so the drain never had them all. On a convicted log a write can [rightly stay pending](bug-unconfirmed-conflict.md) for ever.
On an honest log the same state is a bug, which failed G4 only by chance.

**Fix.** On a convicted log without a successor, the drain closes each client that has a pending write and no receipted one after 30 s. When the drain ends or times out, it closes every other client with a pending write, and waits for the verdicts of their last attestations.
It records those writes as `pending`. G1 fails for them, unless the log is convicted or a cheat stops saving.

A shard also ignored the cheats of another shard in its drain. It then waited for writes that cannot be saved, and read back from stopped servers. It now follows them.

**Rejected.** To close the clients at the first verdict of the drain: a convicted log has verdicts while its servers are paused, so writes that could still resolve would be left unchecked.

**Cost.** Such a drain takes 30 s and one verdict, instead of 5 epochs and 30 s.

**Tests.** `TestLongDrainEndsWithAWriteThatStaysPending`, and the cases "pending" of `TestWriteThatGetsAnotherVersionAfterItsCall`.
