# TypeScript signed a canceled write again

**Found by** an independent, model-run test of the TypeScript SDK.

**Symptom.** A canceled put applied with a new version, and replaced a later saved deletion.

**Cause.** A write that had once been queued was queued again whenever an own write took its version, whatever its state.

**Fix.** Only a pending write moves, and only behind an earlier one ([write-outcomes.md](write-outcomes.md)).

**Tests.** "a canceled write that was queued earlier is never signed again", and `outbox-model.test.ts`.

## The fix was incomplete

**Found by** an independent, model-run test of the SDKs' fixes.

**Symptom.** One tab's put waited on a delayed request while another tab canceled it. The put then made a new write, which replaced a saved deletion.

**Cause.** The withdrawn write became `failed`, which a waiting call retries. Its test for later writes missed those that had left the outbox.

**Fix.** A withdrawn write ends in the stored state `canceled`. A receipt forbids the retry of every earlier write. The call decides about its retry in the commit that removes its failed write.

**Cost.** A cancellation after that commit has an unknown outcome, because the retry has another operation ID.

**Tests.** "a waiting put is not signed again after another tab has canceled it", and the model's `cancelWaitingCall`.
