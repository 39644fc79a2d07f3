# Leadership

**Decision.** Voters compare the commit delay that each would have as leader, and a leader that is twice as slow as another hands over. Round trips do not count while the leader
proposes 2 MiB a second or more. The core owns the election timer: 300 ms plus two round trips, doubled while the log is busy, or one missed heartbeat if the leader refuses connections. docs/nodes.md has the rules.

**Problem.** A leader with 200 ms of delay, 5% loss or a disk of 20 operations a second kept the lead, and any failover took 0.5 to 0.8 s. The Raft library also draws its timeouts
from a random source that no seed controls.

## Options and wrong guesses

| Option | Outcome |
| --- | --- |
| A threshold on the leader's own latency | Not built: it fires on every leader when all are slow |
| Comparison alone | With loss on every link, the lead changed 3 times among 3 voters in 30 s of virtual time. A former leader now counts as 100 ms slower for 2 minutes |
| That penalty, always | After two faults in a row both other voters had it, and the third faulty leader stayed. A replica that is still slow as a follower now loses the penalty |
| A fixed timeout of 300 ms | With 200 ms of delay on every link nobody was ever elected. The timeout now grows with the measured round trip |
| A leader that hears nothing sends `MsgTimeoutNow` | Enough in virtual time. Over TCP the election came after 465 ms, apparently because the window filled first. Followers now also notice that their probes get no answer |
| A former leader with a faulty link refuses requests | Removed. Its first form compared round trips with their own minimum, and on a busy machine two tests never saw the replica serve again. Under overload it doubled the peak latency, see below |
| Hand over whatever the cause | A full uplink looks like loss, and follows the lead, see below |

## Faults on separate machines

Three servers, one machine for the validators and aggregators and one for the load, each a virtual AMD EPYC with 8 cores, 3 ms apart through tunnels. One run of `tallyrod load` with 5,000 confirmed
reads and 500 writes a second over HTTP; all 1,100,000 operations completed and were confirmed. The build still had the removed refusal. In healthy seconds the slowest read took 30 to 67 ms.

| Fault of the leader | New leader after | Slowest read in each second, from the third on |
| --- | --- | --- |
| Killed, 3 times | 0.17 to 0.23 s | 33 to 47 ms |
| Paused, twice | 0.29 and 0.31 s | 38 to 60 ms |
| 200 ms of delay | 1.1 s | 44 to 241 ms |
| 20 disk operations a second, twice | 0.7 to 0.8 s | 30 to 101 ms |
| 5% loss | It stayed. In an earlier run it handed over after 7.8 s | 281 to 713 ms; 254 to 716 ms when a follower has the loss |
| Each server restarted in turn | | 32 to 112 ms, in every second |

The times to a new leader use the clocks of two machines. A kill misses its target of 150 ms, which it meets in virtual time; I did not measure how long the dying process keeps its sockets.
Loss misses its target too. At a round trip of 3 ms its signal is near the threshold, and a lossy follower delays its own clients as much as a lossy leader.
The earlier run, at 22,000 operations a second, had a slowest read of 56 to 87 ms in healthy seconds and backlogs of up to 2.4 s. Its one load machine was the busiest, at 70%.

On one machine, with the servers behind TAP devices, the lead moved in 6 of 9 injections of 5% loss, and in all one-way cuts. The longest gap of the last run, with a kill, a pause and both cuts, was 293 ms, against 571 ms for the release.
In virtual time, 19 of 20 groups with a lossy leader handed over within 3 s.

## Hand-overs under overload

A smaller form of the uplink reproduction in separate-machines.md: network namespaces on one 8-core machine, uplinks of 200 Mbit/s, values of 4 KiB, the released load generator, and a burst from 5 to 10 s.
Each cell is the slowest read of the 30th second, in seconds, on three machines.

| Build | 3 servers, 7,000 reads and 300 writes a second | 6 servers, 12,000 and 600 |
| --- | --- | --- |
| The release | 0.8; 0.02; 0.02 | 2.7; 1.9; 4.2 |
| Hand-overs and the refusal | 3.6; 2.7; 2.5, after peaks of 11 to 13 | 9.4; 9.3; 9.2 |
| Hand-overs | 2.7; 1.1; 1.5, after peaks of 6 to 7 | 9.2; 8.6; 9.7 |
| No hand-overs | 2.0; 1.1; 0.9 | 7.7; 7.4; 3.3 |
| Chosen, and without direct I/O and the scheduler trace | 1.8; 0.9; 2.2 | 16.5; 11.0; 6.7 |

Every backlog was shrinking, but more slowly than the release's. The aggregators now receive every value, which takes about 40 Mbit/s of the three servers' little spare capacity.
The runs with 6 servers were behind before the burst in every build, at load averages of up to 13, so they do not separate the uplink from the processors. Two of the last three completed only three quarters of the operations.
The full reproduction with 12 replicas was not repeated. stream-uplink.md has the causes and the fix.
