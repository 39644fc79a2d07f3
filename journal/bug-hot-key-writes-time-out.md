# Writes of a hot key time out on a slow cluster

**Open.**

**Found by** a run of `scenarios/leader-faults.yaml` on a busy machine, in which 24 of 66,000 operations failed. Its output was not kept.

**How it showed.** The scenario passed 8 times on a shared 32-core machine at load averages of 230 to 330. Then both builds ran once, at the same time, on 12 of those cores, while the load average rose to 480:

| Build | Failed of 66,000 | Read, p50 | Write to receipt, p50 | p99 | CPU per operation, all nodes |
| --- | --- | --- | --- | --- | --- |
| `6f73e8b` | 0 | 1.1 s | 1.2 s | 4.7 s | 835 µs |
| One write of a key in flight | 429 | 1.2 s | 1.7 s | 9.3 s | 861 µs |

In the same minute, two runs on 23 cores had 111 and 147 failures, and one of `6f73e8b` had none. Each printed error was the timeout of a write to a publisher's hottest key, with an unknown outcome. Every guarantee's check passed.

**Cause.** [A key has one write in flight](write-outcomes.md). Each publisher's hottest key gets about one write a second, so its queue grows while a write takes longer than that.

**Failed attempt.** Sending the writes of all waiting calls in one request made the test pass. It also failed 15 of the model's 500 seeds: in 6 a write applied after a later one, and in 3 it replaced a version that another client wrote after its call.
No client can avoid the latter: once the signature of version n + 1 has left, it is valid after whichever write takes version n.

**Options.** Only the last is a fix, and it was not built.

| Option | Objection |
| --- | --- |
| Send several writes of a key together again | A put can then apply after another client's revocation, which is worse than a timeout |
| Send only the latest waiting value | The other calls would report success for writes that no log holds |
| Sign the predecessor's hash with each write | This would remove the limit. It changes the entry format, which released clients could then not read, the audit and both SDKs |

**Test.** `TestConcurrentPutsOfOneKeyCompleteOnASlowCluster` is an expected failure.
