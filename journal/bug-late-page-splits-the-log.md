# A late page of the dead leader could split the log

**Found in** the analysis of [a restore during a slow replay](bug-restore-during-a-slow-replay.md), whose fix left this case as an expected failure.

**Symptom.** Restored voters compare their log with the members', and sequence new entries at its end. A page of the previous leader that is still in a socket, or queued behind a gap, then puts members on another branch. With more than f of them, nothing is confirmed until a migration.

**Cause.** A page does not say which process sent it, or when.

**Fix.** A voter counts a member only after asking it for the entries at exactly the voter's size. That request is a fence: the member waits for a running replay, and then takes the entry at that index only from the response to a later request of its own.
A dead process sends none. Once the member has the new entry, no old page matches its log.

| Option | Assessment |
| --- | --- |
| Pages carry the Raft term, or a nonce from the comparison | Exact, but changes the message of every tick, and covers no response to a poll |
| Close the connections that precede the comparison | A proxy keeps its own, and queued pages stay |
| Refuse the first delivery, and accept the repetition | A stalled member has the dead leader's repetitions in its socket too |

**Cost.** After a cold start, each member fetches one page instead of getting it pushed. A member that can call no server accepts pushes again 3 s after the first refusal.
Behind a proxy that hides the servers' keys, anybody can set such a fence, which makes the member poll; it affects no page of an authenticated server.

**Remaining.** A live node can still provide abandoned entries: a member or read replica that held them and was not reached during the restore. See [the limits of a restore](restore-limits.md).

**Tests.** `TestLatePageOfADeadLeaderDoesNotDisplaceTheRestoredLog`, `TestFenceExpiresForANodeThatReachesNoServer`, `TestAnonymousCallerFencesNoPageOfAServer`, `TestPageThatWasSentBeforeAComparisonIsRefusedAfterIt`.
The fence is part of the follower's queue, which the simulator does not run.
