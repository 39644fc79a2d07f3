# Admission by queue delay

**Decision.** A node refuses a fraction of its anonymous calls that is proportional to its queue delay above 50 ms, with a random retry time.
The delay is that of the pollers' rounds, Go's run queue and an aggregator's verification queue. The older limits on counts remain.
**This does not carry a flash crowd of independent clients**; the last section says what is missing, and [the clients' part](flash-crowd.md) followed.

## Problem

Independent clients sustain an overload after a stall or a flash crowd. The target is 90% of the peak goodput at five times the capacity, and recovery from a 4 s stall in 6 s.

All runs have 3 servers, 4 aggregators, 7 validators and the policy `require`. The crowd is 3,700 sessions that go from 2,200 to 24,000 operations/s for 9 s, mostly on 3 keys.
Each figure is one run on a 32-core machine whose load average was between 20 and 370, so differences below a factor of two mean little.

## The profile

With all nodes on one core, the servers counted 2,800 refusals a second. None was a call: all were new connections, closed in the handshake queue.
Of the servers' CPU, 21% wrote responses, 10% read requests, 13% ran handshakes, and 14% accepted and closed connections. Proofs took 3%.
A refusal therefore saves little by itself. Only a retry time that the client keeps removes load.

## What was tried

| Attempt | Result | Cause |
| --- | --- | --- |
| A level that integrates the scheduler's delay above 20 ms, cuts handshakes to 10%, and then refuses up to 90% of the reads | On one core, goodput fell from 4,118 to 1,484/s | Clients ignored retry times and dialed. Refusals left the poller for the general server. Scheduler delay includes other processes. These were not separated |
| A token bucket whose rate falls by 15% per 100 ms above the target | With a target of 25 ms, it stayed near its floor, at 2,600 to 4,100/s | A call is refused after its wait, so a lower rate turns answers into refusals and hardly shortens the queue |
| The same with 5%, in a model at five times the capacity | 49% of the capacity, with delays of 2.9 s | Likewise; the rate winds down and takes seconds to return |
| The least delay of two intervals of 100 ms as the signal | Read p50 of 3 to 9 s, with almost no refusal | Probably rounds longer than an interval, which leave others without a sample. A sample now counts for its own duration |
| A handshake slot that pauses for three times each key exchange | On one core, handshakes fell to 0 and goodput to 634/s. Without the pause both collapsed too | Sessions end and start at 123/s, and one without a connection keeps dialing. Dropped |
| A proportional fraction with equal retry times, in the model | 59% | All refused clients return together. With random ones it is 87% |
| A handshake queue of 6 s instead of 1 s, at 52,000/s | 5,000 to 9,700/s, against a fall to 2,100/s | Fewer repeated dials. Not adopted: a flood of ClientHellos would then evict open connections |
| A target of 20 ms, a steeper fraction, and no hedge while a node answers | 5,400 to 9,000/s | No gain |

The model is in `limiter_test.go`. A refusal costs half a call, and 50,000 calls a second meet a capacity of 10,000.
With 2,000 clients, goodput is 87% at a delay of 0.5 s. With 5,000 it is 68% at 1.3 s, and with 15,000 it is 70% at 7.4 s, if at most half are refused.
A client with few calls loses few during a retry time of 2 s, so refusals cannot reach 90% for such clients. The greatest fraction is now three quarters.

Other changes, which were not measured one by one:

- Refusals stay on the poller, and the answered calls of a pipeline share one write. Each used to take a round.
- A handshake waits during an overload, and is skipped if its client has closed the connection. The servers had accepted 1,500 to 2,000 connections a second and completed about 400 handshakes.
- The Go client opened up to four more connections once 8 calls waited, which gave 5,000 to 7,000 dials a second. It now tells a busy caller from a slow node by the calls' arrival times, which left 700 to 2,000.
- Its new calls no longer wait for a dial beside an open connection.
- In a lasting overload, both SDKs fail new reads during a retry time.

Two faults of the measurement hid the state. The load generator made independent clients share 0.35 s of workers and a backlog of 10 s, which replayed the crowd after its end.
And the script had lost the time in that backlog, so one run showed a recovery of 0 s.

## Results

The servers share one core, with the edges if there are any. Goodput is per second, in each 2 s from the start of the crowd.

| Case | Goodput | Recovery |
| --- | --- | --- |
| Crowd, with the rule | 5,926, 8,884, 9,742, 8,364; then 8,371, 9,791, 10,632, 12,872 | None in 7 s |
| Crowd, with the rule switched off, in alternation | 7,899, 8,564, 8,208, 6,247; then 5,982, 8,268, 9,686, 8,360 | None in 7 s |
| Crowd, 2 edges | 15,385, 14,838, 7,131, 2,812 | None in 7 s |
| Crowd, the token bucket with reads shed after 200 ms, at a load average of 24 | 14,847, 17,940, 17,270, 23,074 | 3 s |
| 4 s stall of all nodes at 2,000 operations/s; with 2 edges | | 3 s; 6 s |
| The same at 4,000 operations/s without edges, with a target of 20 ms | | None in 12 s |

The first three rows had load averages of 110 to 370. The fourth is the best run, and was not repeated; its load was little above that capacity.

## What is missing

The backlog forms in the clients. A connection carries 8 calls, so a saturated server sees a closed loop, with a queue delay of 30 to 70 ms, while reads take seconds.
3.5 s into a crowd of 52,000/s, 925 sessions had 10,000 calls waiting for a connection or their turn on one, and 4,600 in their limiters. Only the latter are shed.
The others wait until their timeout, hedge meanwhile, and start status checks that reach the aggregators and validators.

The next step is in the client: fail a read that has waited unsent while its node answers. That costs the node nothing, so it also avoids the model's bound.
It must spare a caller that keeps dozens of reads in flight on a slow link.

## The wire fields

The retry time ends the refusal's text. A header would need other encodings for streams and datagrams, and a CORS rule. Earlier clients show it as part of the message.
