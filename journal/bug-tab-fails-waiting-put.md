# A second tab fails a waiting put with a conflict

**Found by** an independent, model-run test of the clients.

**Symptom.** Without any fault, one of two concurrent unconditional puts of a tab failed with `conflict` in 5 of 30 rounds, if another client had written the key and a second tab was open.

**Cause.** A tab cannot know that another tab's call still waits, so it fails a write that has lost its version. The waiting tab repeated the mutation only if the key had no later write, even a failed one.

**Fix.** It repeats all of them, in call order. Only a later write of the same tab that has not failed, or a forced deletion, prevents that. The error is then `unavailable`, because no condition has failed. A later write of another tab is concurrent with the waiting call, so it may apply first.

A lease on running calls was the alternative. It needs a timer or Web Locks, a frozen tab would block its keys, and a tab's own later write must still drive the earlier one.

**Cost.** None.

**Test.** "concurrent puts are repeated in call order after another tab has failed their writes" in `outbox-model.test.ts`.
