# The checker did not expect a short skip between two forced deletions

**Found by** the reproduction of [a moved put](bug-checker-misses-a-moved-put.md), on busy cores, after [forcing moved into the outbox](forced-deletions-in-the-outbox.md). On free cores it had passed.

**Symptom.** "Implies version 752737, which no client wrote", for a key whose two deletions were saved with versions 706350 and 752738.

**Cause.** The checker took only a gap of over 131,072 versions for a forced deletion. A later deletion is now forced while an earlier one is unresolved. Both skip from the same claimed version, so the second can end any distance above the first.

**Fix.** A shorter gap is allowed only if a slow or failed deletion is recorded with exactly the version above it, and a long skip starts at most `MaxForcedSkip` below that. That deletion explains no other skip. An independent, model-run review found this wider than its reason, so the deletion must also have begun before any operation had shown the long skip.

**Still possible.** The version of a copy reaches the history with its receipt. If such a second deletion ends `superseded` or `pending` although its copy has applied, the checker still reports a violation. That was not seen.

**Cost.** None.

**Tests.** Seven cases of `TestLinearizerAllowsEachDeletionToApplyOnce`, six of which plant a fault.
