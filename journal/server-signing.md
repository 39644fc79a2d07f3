# Where the server verifies and confirms

**Decision.** Two replicas verify each write's signature, and a second replica must compute the same root before a tick is signed. In this entry "confirm" means that agreement, not the aggregators' later [confirmation](cosigning.md).

**Problem.** No single bit flip or corrupt disk may get an invalid entry signed. Comparing roots covers everything after ordering. It
does not cover a write's signature: if the only check wrongly passes, every replica computes the same invalid log.

| Option | Checks per write | Why, or why not |
| --- | --- | --- |
| The receiving replica only | 1 | One fault gets an invalid entry signed |
| Every replica, after the commit | one per replica | It delays every read in the tick. At about 20 µs each and 40,000 writes/s, it takes 0.8 cores on each of 12 replicas |
| The receiver and the leader | 2 | The leader's own writes would be checked twice by one machine |
| The receiver and one other: the leader, or a follower for the leader's writes | 2 | Chosen |

The costs in the table are estimates; only the last option was built. A CRC-32C that the receiver computes covers the bytes from
before the second check to each replica's apply step. At 4,000 writes/s both checks together were 14% of the servers' profile, about
65 µs per write, because a batch has only about 5 signatures.

## Snapshots

A replica that copies a corrupt store would confirm its roots. A snapshot is therefore exported only once its head is confirmed.
If two of three disks are lost nobody can confirm it, so after 2 s an undisputed state is exported too. An outvoted replica leaves a
marker file, since after a restart it would be undisputed again.
