# One timeout ended a bulk deletion

**Symptom.** On a busy machine, 4 of 5 runs of `delete --file` with 100,000 keys stopped early with an unknown outcome. Their error lines were not kept.

**Reproduction.** CPU contention alone did not cause it: three runs at a load average of 71 to 109 succeeded, and so did one beside 120 busy loops on its 8 cores, in 112 s. A pause of the servers or of the aggregators for 8 s was harmless too. A pause of the servers for 11 s ended the command at 5,760 of 30,000 keys:

```text
outcome of the write is unknown: key "demo/r3-15528" version 2 is pending: service is unavailable: context deadline exceeded
```

**Cause.** The command runs 32 calls of 128 deletions, each with the default timeout of 10 s. The first error of any call canceled all others, even while they were getting receipts. What delayed a call in the original runs is not known. Neither a `superseded` deletion nor a shed read was seen.

**Fix.** The command fails only when no key has been completed for 30 s, or on an error that cannot end by itself, such as a violation. It waits for a deletion that the outbox still resends. It reads and deletes any other key again, as a second run would. With 30,000 keys, it then completed after pauses of the servers for 11 s, of the aggregators for 15 s, and of both for 22 s (one run each).

**Rejected.**

- A distant deadline for each call: a shed read fails at once, whatever its deadline.
- A second deletion of a pending key: it only waits behind the first, and its version hides that a key never existed.

**Speed.** It is unchanged. On 8 shared cores, 100,000 keys were `saved` in 24.0, 23.5 and 25.5 s before (load average 71 to 109), and in 28.0, 25.4 and 21.0 s after (96 to 61). A profiled run at 31 took 20.0 s, of which 11.7 s were reads and writes. The state directory's commits, which run one at a time, used 5.6 s of CPU in those 11.7 s.
