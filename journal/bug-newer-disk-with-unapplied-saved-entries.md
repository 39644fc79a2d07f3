# Outdated voters refuse a newer disk whose store ends before the saved log

**Found by** an independent, model-run test of store replacement, in 2 of 22 rounds.

**Symptom.** All voters ran on older disks. One returned with its newer disk, copied after a SIGKILL. The others logged "snapshot has size 40; the saved log has size 42" every 2 s, and none served within 40 s.

**Cause.** A commit index alone is not synced, so after a SIGKILL both it and the store may end before saved entries that the Raft log holds. `applyRemainingEntries` applies a voter's entries only up to the stored commit index,
and the outdated leader cannot commit the rest. [The outdated voters ask for that store](bug-newer-disk-not-accepted.md), and `newLinkVerifier` rightly refuses a snapshot that is shorter than the saved log.
The test constructs this state. The Raft logs of the failed rounds were not inspected.

**Still open.** No fix was tried. The returned voter would have to apply the entries beyond its commit index that lead to the saved head.

**Tests.** `TestOutdatedVotersAcceptANewerDiskWithUnappliedSavedEntries`, an expected failure.
