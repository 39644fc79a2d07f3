# A refused call never learned of a later successor

**Found by** `TestKeyRotation` on a busy machine. A read waited 105 s, until its deadline, while the successor served.

**Cause.** The Go SDK checked the log's status once in a call, after 1.5 s without an answer. That sufficed while servers answered without a confirmation until the retirement was final, because the
client then asked the validators. Servers that [sign last](signing-last.md) refuse as soon as the members stop, so the single check could come before the successor's registration.

**Fix.** The check repeats each quarter of an epoch until the call ends, within the process's limit on such checks. The TypeScript SDK already did so.

**Wrong guess.** The test passed when run alone, so its timing looked at fault. The successor's log showed that it had served since the second in which it started.

**Test.** `TestRefusedCallReachesASuccessorThatAppearsLater`.

**Later.** That test failed now and then under load. The second check started 9 s into the call's 10 s, and the test took 9.0 to 9.3 s in 120 runs. The Go SDK now uses the tracker's burst for a check after 5.25 s, and the test allows 8.9 s.
