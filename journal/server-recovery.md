# Server recovery

**Decision.** At every start a replica asks its peers for the highest term and the most up-to-date log, and votes only for a log that reaches it. A cold start also compares the log with the ledger and the aggregators.
[server-cores.md](server-cores.md) has a defect of the first bootstrap that was found later, and [leadership.md](leadership.md) the current failover times.

**Problem.** Raft assumes that a disk never forgets. A replica with an old disk and one lagging follower are a majority, can commit a
second version of an entry, and two signatures on different logs convict the provider. A replica cannot tell that its disk is old.

## The floor

Every start asks the peers for the highest term and the most up-to-date log, the floor. Options considered:

| Option | Outcome |
| --- | --- |
| Remove the replica and add it under a new ID at each start | Not built: it needs a quorum without the replica, so a whole-cluster restart would need a second mechanism |
| Copy the best log before starting Raft | Not built: it duplicates replication and snapshots |
| Start Raft at once, but do not campaign, and vote only for a log that reaches the floor | Chosen. One rule covers a warm start, a cold start and the first bootstrap |

Two cases came from reasoning, not from a failing test:

- Without a leader, the answers are not simultaneous: a leader can commit between two of them and crash before its own sync. The second of two complete rounds is used.
- With 5 voters, a replica can vote for candidate C, lose its disk, and recover from the three peers that have not heard of C. It then
  helps the old leader commit while C collects its third vote. Votes carry a vector of incarnations, and C abandons a ballot that
  counts a replaced one. Only a unit test covers this.

## A leader that remembers too much

etcd Raft never lowers a follower's match index within a term. Its heartbeat then carries a commit index that makes an emptied
follower panic, and makes one with an old divergent tail commit the wrong entries. The follower now clamps that index to what this
process has acknowledged. The leader, on a rejection below the match index, steps itself a `MsgTimeoutNow` and wins a new term.
Removing and re-adding the follower in the local configuration was rejected: with an even number of voters, the leader could commit
without a majority between the two calls.

**Wrong guess.** I expected the restarted replica's first submission to cause the rejected append. A recovering replica submits
nothing, so on an idle cluster it waited until the next write (48 s in one devnet run). All my tests of that path ran under load.
The leader now probes whoever sends a recovery query.

## All disks old

Peers cannot reveal that, so a cold start compares the log with the ledger and the aggregators. Waiting for both would tie the
server's start to every outage; waiting for neither would make the check optional. One source suffices after 2 s. A convicted log
skips the check, because its forged views would otherwise block the owner's export for ever.

## Large values and elections

A 16 MiB value was first one Raft entry. Under the race detector it delayed heartbeats past a 1 s election timeout and the write never
committed; a slow link would do the same. Proposals are now split into 512 KiB entries, each of which resets the follower's timer,
and large submissions use the call connection. A second failure: the leader sent its own writes for verification to an isolated
follower, and the size-scaled resend came too late. An undelivered submission is now resent after 100 ms.

On 32 shared cores at a load average near 80, 12 runs each: a 16 MiB write took 0.33 s on average and the slowest concurrent read
0.23 s; the first write after SIGKILL of the leader completed in 0.58 s (median) and 0.99 s (maximum).
