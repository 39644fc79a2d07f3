# A handover without finality made an honest provider unverified

**Found by** an independent, model-run test of the ledger and the aggregators.

**Symptom.** One aggregator was replaced while finality paused. The epochs of the handover became `unverified` for views that were milliseconds old.

**Cause.** Until the configuration was final, each poll of a peer counted as a recovery, and opened the peer's latest checkpoint for all closed epochs.

**Fix.** Only a summary that advances the recovery or a handover does so. The others count as gossip.

**Cost.** None known.

**Tests.** `TestHandoverDuringAPauseOfFinalityIsNotOverdue`, and the simulator's `handover` workload, whose seed 3 fails without the fix.
