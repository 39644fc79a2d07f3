# A withheld log overloads clients and aggregators (open)

Known from the project's own load runs. With `withhold_log`, 2,000 clients on shared connections and 1,100 operations a second on 3 busy cores, 3% to 6% of the operations failed in two runs.
In the one that was drained, the first `unverified` verdict came after 48 s, but most attestations reached the aggregators epochs late, so the checker's deadline for G2 failed.

## Cause

- No view is confirmed, so each read becomes view queries and receipt uploads at every aggregator, which gossip them. An operation cost the aggregators 1.2 ms, 40% of it for gossip. That saturates the cores.
- The timeouts lower the process's limit of concurrent deliveries to about 200, and eight successes raise it by only one. Each delivery then holds its slot through two failing relays,
  and for 3 s of receipt uploads that get 429. A goroutine dump 40 s after the load showed 2,400 deliveries waiting for a slot.

## Attempts

Letting a queued delivery skip failing relays ended the sessions about 10 s sooner in one run, and the check still failed, so it was not kept.

The following runs had 60 s of load, 4,000 readers under `wait`, 1,100 operations a second and `withhold_log` from 10 s on, on 3 cores of a busy machine. Each is one run.

| Code | Completed of 66,000 | Sessions ended | Aggregators' CPU per operation | G2 |
| --- | --- | --- | --- | --- |
| Unchanged | 53,558 | 230 s | 1.98 ms | Failed, with up to 196 s |
| The slot is released at the quorum; not kept alone | 51,100 | Not within the drain timeout | | Failed |
| [Uploads void no acknowledgment](bug-stalled-uploads-void-acknowledgments.md); kept | 55,625 | 176 s | 1.48 ms | Failed, with up to 139 s |

No test shows this, because it needs saturated cores.
