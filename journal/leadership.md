# Leadership

**Decision.** Voters probe each other on separate connections, and replace a leader after 100 ms of silence. A needless election brings back the whole timeout of 300 ms for a minute, and further ones
double it while the log is busy. Voters also compare the commit delay that each would have as leader, with the kernel's count of lost segments. A leader that is twice as slow as another hands over, and a voter
that is much slower than a majority refuses clients. [The package comment](../internal/server/replication/doc.go) has the rules. [At peak load](#at-peak-load) has the latest changes; the sections before it describe the first design, whose timeout was 300 or 600 ms.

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
stream-uplink.md has the causes, the fix and the full reproduction with 12 replicas.

## At peak load

Five voters, four aggregators and three edges ran on virtual machines of 3 or 4 cores, about 2 ms apart, with Woodvale's 64,000 operations a second from six load processes on shared connections.
A gap is the longest time in which one or two of those processes completed no read, so it is an upper bound.

### Time budget of a failover

A client polled each follower's status every 3 ms while the leader was paused, with 5 MB of writes a second. Times are in ms from the fault.

| Step | Three pauses | A fourth |
| --- | --- | --- |
| A follower has the next term: detection and the pre-vote | 85; 90; 87 | 90 |
| It leads | 89; 96; 91 | 90 |
| It has signed a new checkpoint: resubmission and the first commit | 106; 101; 102 | 99 |
| That checkpoint is confirmed | 114; 121; 130 | 379 |

Detection is three quarters of it. A request that went to the silent leader itself waits for its hedge, about 240 ms, and the second after the fault was back to normal.

### Changes, each by itself

| Change | Evidence | Result |
| --- | --- | --- |
| A timeout of 100 ms | The first design waited for a killed leader to refuse connections. A socket of a killed server with 1.3 to 2.2 GiB closed only after 97 to 270 ms. Linux frees the memory first | Over HTTP through edges, three kills: 97, 116 and 105 ms. The build before: 230 ms, in the only kill whose output I kept. Pauses: 80 to 106 ms against 184 to 237 |
| No order of succession | A follower with a shorter log lost its turn, and the others could then split the vote. Now the first timer campaigns, and a candidate yields to a better one in the pre-vote | Not measured alone |
| A connection for probes | They waited behind appends, which was the reason for the doubled timeout | With 5 MB of writes a second, 85 to 103 ms after three kills and 77 to 94 ms after three pauses |
| Loss from `TCP_INFO`, and a minimum retransmission timeout of 20 ms between nodes | 5% loss adds only about 2 ms to the mean round trip, which is the threshold | Hand-over after 0.8 s, and no second with a read p99 over 78 ms. The two were not measured separately |
| One heartbeat response per follower and tick | When a paused leader returned, commits stalled for up to 271 ms. It answered every queued heartbeat, and the Raft library repeated a full append for each: 62 copies in virtual time | Worst read p99 in the second of six returns: 74 to 178 ms, against 93 to 357 ms and two hand-overs |
| A new leader forgets its failed pushes | The fourth column above, seen in three runs. By the code, a replica whose pushes timed out in a pause starts its next term with empty ones, which the aggregators hold for 250 ms. I first blamed the epoch's verdict, which became final in the same second | Tested in virtual time |
| A voter with a slow or lossy link refuses clients again | A delayed follower kept a fifth of an edge's batches until they were hedged. The earlier form compared a voter with its own past; this one compares it with a healthy majority, and is off for 20 s if the refusal itself cured the delay | It refuses after 0.7 to 2 s. Not measured alone |

### The cost: a full uplink

The servers' links were capped at 200 Mbit/s, with values of 16 KiB: a saturating preload, then 3,000 reads and 110 writes a second, doubled for 5 s. The cap queues packets for 300 to 1,000 ms, also those of probes.
I had expected the probes' own connection to be enough. But the queue looks exactly like a delay fault, and it follows the lead.

| Build | Last term | Preload, s | Highest read p99 of a second, s |
| --- | --- | --- | --- |
| The first design | 3; aborted | 12; 22 | 4.7 |
| 100 ms, and a backoff only if the old leader answers promptly | 17; 20 | 29; 34 | 2.7; 5.2 |
| Chosen: it counts when the old leader is heard at all (since narrowed, see below), is withdrawn if that one stays slow, and doubles on a busy log | 5; 4 | 21; 11 | 4.5; 4.8 |

In virtual time, a queue of 450 ms caused up to 77 changes of leader in 15 s before the last row, and at most 5 with it. So a timeout of 600 ms or more remains, but only after two needless elections on a busy log.

### A backoff that started too easily

One run paused about 100 leaders for 0.8 s each, between other faults. After an inbound cut, the old leader's retransmissions arrived, so its replacement counted as needless. The next pauses then ended
soon enough after the longer timeout to count too, and Woodvale's own writes can make the log busy: service stopped for about 300 ms, and then for about 750. Outside that stretch no gap exceeded 143 ms.
An election now counts only if the old leader answers a probe. That is tested in virtual time; the capped links were not run again.

### Sick leaders

Each fault lasted 7 s. Without faults, the read p99 of a second was 45 to 80 ms in one run and 40 to 190 ms in the other, which had epochs of 12 s and machines with more stolen time.

| Fault | Count | New leader after, s | Read p99 of the first whole second from 3 s on, ms |
| --- | --- | --- | --- |
| 200 ms of delay | 3 through edges; 1 direct, during the backoff | 0.1 to 0.2; 1.1 | 58, 52, 64; 39 |
| 5% loss | 2 through edges; 2 direct | 0.7 to 0.9 | 49, 86; 42, 42 |
| 20 disk operations a second | 3 through edges; 3 direct | 0.7 to 0.8 | 58, 51, 52; 65, 72, 99 |

Not done: a leader with a slow disk still stops all commits until it hands over. Read replicas exchange no probes, so one with a bad link keeps its clients until they hedge.
