# Concurrent puts collapsed on the client's commit mutex

**Found by** an independent, model-run test under load, on real processes.

**Symptom.** With commits of 10 ms, over 90% of 300 puts a second failed. After an outage at 1,000 a second, 15,108 goroutines waited for the store.

**Cause.** Each waiter committed whatever changes existed when it got the mutex, although an earlier holder had stored its own. Under load there always were some.

**Fix.** A waiter returns if a commit that began after its arrival has succeeded.

**Cost.** None.

**Tests.** `TestWaitersShareOneCommit`.
