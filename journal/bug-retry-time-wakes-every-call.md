# A retry time woke every unsent call

**Symptom.** After a conviction, Woodvale's load on shared connections fell from 64,000 to about 20,000 operations a second. In a comparison with the third release, two of three runs did not end in 150 s.
The third had a read p99 of 53 s and a p99 to conviction of 11.2 s, against the release's 7.1 to 8.3 s. Every Go test passed.

**Cause.** The [flash crowd rules](flash-crowd.md) let a session shed a read that waits for a connection, and woke such reads at each retry time. A busy process had 11,000 of them, and each refusal woke them all.

| Build, one run each at 63,000 operations a second | Read p50 from 1 to 6 s after the first cheat |
| --- | --- |
| Before the flash crowd rules | 10 ms |
| With them | Over 1 s |
| With them, but hedging as before | Over 1 s |
| With them, waking only a session's calls | 9 ms |

My first guess was the reports, of which each client sends one. At 46,000 operations a second on a quieter machine all four variants that I tried were healthy, so that run showed nothing.

The rules had been measured only with independent clients. A change of the limiter needs both kinds.
