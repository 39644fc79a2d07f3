# A release day on one machine

`scenarios/woodvale-release-day.yaml`, shortened to 40 s, offers 184,000 operations a second for 20 s on shared connections. The target is a read p99 of 250 ms.
Three alternating runs each, on an otherwise idle 32-core VM:

| | Third release | After the relayed status and pipelined writes |
| --- | --- | --- |
| Carried during the burst, per second | 77,000 to 93,000; one run collapsed to 25,000 | 79,000 to 108,000 |
| Read p99 | 19.7 s; 20.3 s; unfinished | 14.1 s; 19.6 s; 22.0 s |
| Write p99 | 5.0 s; 5.6 s; unfinished | 257 ms; 314 ms; 275 ms |
| Calls that did not complete | 847; 993; over 3,000 | 0 |
| CPU per operation of the nodes; of the clients | 102 µs; 261 to 265 µs | 83 to 107 µs; 206 to 284 µs |

The read target is missed. The expectation was a queue in the nodes, but writes pass in the same ticks within 0.3 s. The reads wait in the load generator:
at 290 to 390 µs per operation, the burst needs 53 to 72 cores, of which the simulated clients take over 70%. Their profile is flat, with system calls at 16% and SHA-256 at 6%.
So this run cannot show the nodes' limit. That needs the clients on other machines.

# Woodvale's phones on one machine

`scenarios/woodvale-phones.yaml` for 30 s with 200,000 keys, so 108,000 independent sessions, in three alternating runs on the same VM. The third release collapsed within 10 s in all three.
The new code completed 98.1% in one run, with a read p99 of 7.5 s, and collapsed within 25 s in the other two. The finished run took 171 µs per operation in the nodes and 345 µs in the clients, which is 33 cores.
Once the machine is saturated, sessions open further connections, 9.6 each in that run, and the handshakes keep it saturated.

At half of the load, every operation completed in all three runs, with 1.1 connections per session and a read p99 of 168 to 522 ms. The third release had 4.6 to 27 s there.
