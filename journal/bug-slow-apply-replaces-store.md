# A slow apply could make a voter replace its store

**Found by** a model-run review after [a failed fetch had that effect](bug-missed-value-blocks-a-voter.md). It was not reproduced on separate processes.

**Symptom.** A starting voter that lacked a signed checkpoint, and took over 1 s to apply a batch, would load a snapshot and restart. It then needs every other voter of three to recover.

**Cause.** [A log that does not grow for 1 s counts as outdated](bug-newer-disk-not-accepted.md). `ReplaceStore` waited for the running batch, and did not check again.

**Fix.** It replaces nothing if the store's head has changed by the time it has the lock. A starting voter that receives no entry for 1 s, while a peer answers, still loads a snapshot.

**Cost.** None.

**Tests.** `TestStoreThatHasAdvancedIsNotReplaced`.
