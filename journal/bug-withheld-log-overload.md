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

The next runs had 800 independent clients online, 470 operations a second for 70 s, and `withhold_log` from 15 s on. The aggregators and validators shared one core, and the clients had two. Each is one run on a busy machine.
The load generator changes `require` to `wait` at the cheat, so the run with `require` says nothing about that policy's retries.

| Code | Completed of 32,900 | Clients' peak of file descriptors | First failure of G2, whose limit is 60 s | G5 |
| --- | --- | --- | --- | --- |
| Unchanged | 22,284 | 20,000, the limit | 62 s | Failed |
| [Receipts are uploaded once](bug-receipts-uploaded-again.md); kept | 23,697 | 20,000 | 62 s | Failed |
| Also [stored coverage](bug-coverage-lost-at-restart.md), with `require`; kept | 27,512 | 20,000 | 68 s | Passed |
| Both, no hedge to TLS while datagrams pass, and 64 datagram calls per node instead of 8; not kept | 24,131 | 20,000 | 61 s | Passed |
| Both, and a client starts view queries only when its previous one has ended; not kept | 29,719 | 6,904 | None | Passed |

### Deferring a query only up to its deadline

While one of a client's view queries ran, the next waited until 1.15 to 1.35 s after its oldest operation, and views that extend each other merged meanwhile. A repeat waited up to 1.15 s longer, and the view of a rejected response did not wait.
Both SDKs had this, with tests in virtual time. It was not kept: G2 still failed and as many connections were opened, while a victim's waiting call could report up to 1.35 s later.

The scenario was the same, with Go clients under `wait`. The rows are in the order of the runs. Other work shared the cores, at load averages of 57 to 113 on 16 cores, which fell to 22 by the end of the last run.
So the completed operations vary more between runs than between variants. G5 passed in all.

| Code | Completed of 32,900 | Clients' peak of file descriptors | Connections per session | First failure of G2 |
| --- | --- | --- | --- | --- |
| Bounded deferral | 15,568 | 19,262 | 67 | 66 s |
| Unchanged | 24,797 | 20,000 | 71 | 69 s |
| Bounded deferral | 26,545 | 20,000 | 69 | 71 s |
| Bounded deferral, but a repeat waits until no query runs | 27,048 | 19,534 | 22 | 64 s |
| Bounded deferral | 17,025 | 20,000 | 74 | 66 s |
| Unchanged | 21,836 | 20,000 | 76 | 61 s |
| Queries start only when the previous one has ended, as a control | 28,612 | 9,145 | 12 | None |

The likely reason is that a client here reads only once in 1.8 s on average, so few views merge within the deadline. The rate of queries then still follows the reads, and not the aggregators' answers.

### Fewer requests

Four prototypes in the Go SDK ran for 50 s, with `withhold_log` from 10 s on. None was kept, because the aggregators saturated in every run.
The full load is the one above, and it saturated the clients' cores too. With half of it, four busy loops shared the aggregators' core.
Each cell is one run at a load average of 70 to 240, which was stopped before its history was checked.

| Code | Failed of 23,500 at full load | Failed of 11,750 at half |
| --- | --- | --- |
| Unchanged | 7,851, and 9,961 in a repetition | 30 |
| Receipts go to f + 1 members, and to the others only if those have not taken them within 1 s | 9,588 | 96 |
| A due repeat merges into a later view that extends it | 5,634 | 54 |
| Members are asked in turn, and f + 1 `unknown` answers with receipts end the query | 9,019 | 479 |
| Dials to one aggregator or validator are 2 s apart, doubling up to 16 s | 9,649 | |

The clients reached the limit of file descriptors in every run at full load. Merging may help, but its gain is no larger than the difference between the unchanged runs.
Ending at f + 1 needs only the 4 requests that the expected failure asks for, so meeting that count alone would not end the overload.

## Still open

The overlap of one client's view queries matters most: without it a session opened 13 connections instead of 50 to 86. But a slow query would then hold a victim's next view beyond its deadline of 1.5 s, and the aggregators stayed saturated.
Repeats that wait without a bound saved two thirds of the connections in one run, but continuous queries could then starve the repeat of a forked view.

`TestReadOfAWithheldLogNeedsTwoRequestsPerWitness` is an expected failure. It shows the 8 requests of one read, not the overload, which needs saturated cores.
