# A missed large value blocked a returning voter

**Found by** an independent, model-run test of an unreleased [fix for slow links](bug-large-put-on-slow-peer-links.md), with which a value over 512 KiB needed only a majority of the voters.

**Symptom.** A voter that had missed one value of 600 KB applied nothing during a bucket outage, so small reads stopped when another voter was killed.
After any failed fetch, even from one connection reset, it replaced its store and restarted. Two intact voters then served nothing until the third returned.

**Cause.** The voter fetched the value in its apply loop, and its peers had moved it to the bucket. Its log did not grow meanwhile, which counted as an outdated store once every peer had failed.

**Fix.** The majority rule is reverted: a value that any replica does not store goes through Raft.
A replica that has joined or lost its disk can still need a fetch. No running fetch counts as an outdated store now. The replacement had to wait for its end anyway.

**Still open.** A voter that is restored from an older disk waits for the bucket, as it did before the majority rule. Applying the write without its value was not tried.

**Cost.** The pause on slow links is open again. At 4 MB/s, a voter that had missed 16 MiB recovered its Raft log in about a minute in one run, and not within 60 s in another. That took 57 s before the majority rule, and under 25 s with it. The cause of this delay is not known.

**Tests.** `TestReturningVoterServesWithoutFetchingAMissedValue`, `TestFailedFetchOfAValueStartsNoSnapshot`. `TestRestoredVoterServesWhileAValueIsUnavailable` is the expected failure.
