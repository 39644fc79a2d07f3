# A withheld log overloads clients and aggregators (open)

Known from the project's own load runs. With `withhold_log`, 2,000 clients on shared connections and 1,100 operations a second on 3 busy cores, 3% to 6% of the operations failed in two runs.
In the one that was drained, the first `unverified` verdict came after 48 s, but most attestations reached the aggregators epochs late, so the checker's deadline for G2 failed.

## Cause

- No view is confirmed, so each read becomes view queries and receipt uploads at every aggregator, which gossip them. An operation cost the aggregators 1.2 ms, 40% of it for gossip. That saturates the cores.
- The timeouts lower the process's limit of concurrent deliveries to about 200, and eight successes raise it by only one. Each delivery then holds its slot through two failing relays,
  and for 3 s of receipt uploads that get 429. A goroutine dump 40 s after the load showed 2,400 deliveries waiting for a slot.

## Attempt

Letting a queued delivery skip failing relays ended the sessions about 10 s sooner in one run, and the check still failed, so it was not kept.
Not tried: releasing the slot at the quorum of acknowledgments, before the uploads end.

No test shows this, because it needs saturated cores.
