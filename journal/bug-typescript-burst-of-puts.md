# No put of a large burst succeeds in TypeScript

**Found by** two independent, model-run tests of the clients.

**Symptom.** Of 1,000 or 3,000 concurrent puts of distinct keys, none succeeded within 10 s, and hundreds stayed pending.

**Cause.** All exchanges wait for 16 slots in one queue. Every put first reads its version, so all reads preceded the first write.

**Fix.** Only 16 such reads may be in that queue. The puts finish in call order, and those that time out fail for good. A bound on the calls themselves would have kept a put with a known version from becoming pending in an outage.

| Concurrent puts, in Node.js on 4 shared cores | Succeeded before | After | Unknown outcome before | After |
| --- | --- | --- | --- | --- |
| 1,000 | 0 and 232 | 706 and 753 | 995 and 768 | 40 and 16 |
| 3,000 | 0 | 385 and 289 | 530 | 32 and 27 |

**What is left.** Each transaction's savepoint copies every key's queue. That takes about a fifth of the CPU time in such a burst, and is why 3,000 do worse than 1,000.

**Test.** "a burst of puts is sent before all of its versions are read" in `call-outcomes.test.ts`.
