# The writes of a busy key kept failing after an overload

**Found by** the project's own timing of `scenarios/woodvale-cheats-forks.yaml`. One of three runs failed its completion check with 5,467 unknown outcomes, and its drain took 2 minutes longer.

**Symptom.** With 64 busy processes beside that scenario for 4 s, the hottest keys still had about 20 to 35 failures a second 45 s later, in 3 of 3 runs. `6f73e8b` had no failure.

**Cause.** A key has [one write in flight](bug-hot-key-writes-time-out.md), and its calls wait in order. Once the wait was as long as the timeout, each call signed its write and then canceled the request.
Its successor had to resend that write first, with as little time. So the pending writes grew, and almost no call succeeded, even at a rate that the cluster takes.

**Fix.** In both SDKs, a call whose turn comes with less time than four writes took during its wait fails without a write, if later calls wait. That time is at most a fifth of its timeout.
If the key's version has not advanced meanwhile, the cause is an outage, and the call still leaves a pending write.

With a put every 15 ms, 40 ms per write and a timeout of 2 s, 0 of the last 200 Go puts succeeded and 199 had an unknown outcome. With the fix 72 succeeded, which is the key's capacity, and none was unknown. Each is one run on the mock cluster.

**Rejected on paper.** Letting the request outlive its call wastes no work either, but every call would end with an unknown outcome until the pending writes are sent.

**Still open.** An `AbortSignal` does not tell its deadline, so TypeScript calls with their own timeout behave as before. Inferring it from earlier aborts would fail calls that have none.

**Cost.** A call that might have completed in the last fifth of its timeout can fail instead. The bundle grows by about 160 bytes.

**Tests.** `TestBackloggedPutStartsNoRequestThatItMustCancel`, `TestOnlyABacklogShedsMutations` and `outbox-model.test.ts`, which also has the expected failure.
