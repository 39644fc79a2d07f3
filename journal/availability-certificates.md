# Availability certificates

**Decision.** The replica that takes a value over 32 KiB stages it on a majority of the voters and on 2f + 1 members, and submits only their signatures.
A node without the value applies the write and fetches the value later. The cores are in `internal/staging`.

**Problem.** [The earlier design](large-values.md) needed every replica, and otherwise sent the value through Raft. With one replica down, a publisher of 16 MiB values raised the others' read p99 to 280 to 530 ms.
A replica that lacked a value stopped applying. And a cosignature that must cover values would make every read wait for the members' downloads.

## Options

These were rejected by reasoning, not built.

| Option | Why not |
| --- | --- |
| The certificate signs only the value's hash | It is then valid for any write of that value. A member must keep each value until the expiry, even after another write has taken its version. So it also signs the key and the version |
| A member deletes a value once its own log has passed the expiry | The provider gets a certificate from A, B and the faulty X. It shows A a fork that passes the expiry, and A deletes the value. B, C and X then confirm the write, whose value is on one honest disk. So only the saved log counts |
| The quota is refunded when the write is saved | A ledger outage would stop large writes. It is refunded when the version is taken |
| A fixed quota for each publisher | The total is unbounded. A publisher gets a quarter of what the others leave, so a value of 16 MiB still fits beside about a dozen greedy ones |
| Anyone may stage a validly signed write | A third party could renew a publisher's unapplied writes until its quota is full. A member requires the server's signature too |
| Sequencing refuses a certificate of a replaced configuration | Replicas learn of a replacement at different times, and would diverge. Only the expiry index is checked. A new member fetches such a value before it cosigns |
| Expiry by time | A delayed submission could commit after every copy was deleted |
| A timeout on the progress of a transfer | Socket buffers hide megabytes of it on a slow link. A stream's heartbeats show a dead node, and one deadline of 512 s bounds the rest |

A first draft refused terms that had expired during a transfer. A transfer slower than the lifetime could then never succeed.
A node now keeps such a value for 4,096 entries, and each renewal doubles the lifetime.

## Results

`go test ./cmd/tallyrod -run '^$' -bench ReadsBesideLargeValues -benchtime 2x` has one replica and one aggregator down.
All nodes and clients shared the cores, on a virtual AMD EPYC of 32 cores whose other work gave it a load average of 18 to 67. The runs on 4 cores alternated.

| Build | Cores | Read p99 alone, ms | Beside the publisher, ms | Ratio |
| --- | --- | --- | --- | --- |
| `34a6334` | 4 | 19, 22, 32 | 400, 528, 279 | 20.8, 24.2, 8.7 |
| Staging | 4 | 29, 27, 17 | 123, 69, 54 | 4.2, 2.6, 3.2 |
| Staging | 32 | 15 | 19 | 1.3 |

The first of the runs with staging shared its cores with a test. An earlier one on 4 cores had 20 and 94 ms. The target of 2 is missed on 4 cores.
The likely cause is that five nodes decrypt, hash and sync 16 MiB at once on the readers' cores, but no profile has confirmed it.

With peer links of 750 kB/s for each connection and one voter down, a test put 16 MiB in under 24 s, and no small write beside it failed.

The mutant that applies an expired certificate survived 200 seeds of the fault workload. The cluster workload caught it at seed 5.
