// Package replication is the deterministic core that orders proposals with Raft: elections,
// recovery after every start, snapshots, membership changes and the choice of the leader.
//
// It has no clock, disk, network or goroutine. Its owner calls event methods with the time on any
// monotonic scale, then [Core.TakeEffects]. Messages may be lost, repeated, delayed or reordered.
//
// # Leadership
//
// Voters probe each other every 25 ms, on connections that carry nothing else. Each estimates how long a commit would take if it led: its
// network delay to a majority, plus the time of its own disk and store. The network delay is the round trip, plus 40 ms for each percent of
// packet loss above 1%. Loss is measured only on Linux. From Linux 6.15 on, nodes also retransmit to each other after 20 ms instead of 200.
//
//   - The leader is killed, paused, or cut off in either direction: The voters campaign after a silence of 100 ms plus two round trips, or
//     after 50 ms if it refuses connections. One that still sends but hears nothing is replaced after election_timeout.
//   - A leader that was replaced for its silence answers again within twice election_timeout, and is not slow 2 s later: For a minute the
//     voters wait the whole election_timeout, so a machine that stalls often causes few elections.
//   - Three terms in a row have no leader: Each term doubles the timeout, up to 8 times election_timeout.
//   - The leader's estimate exceeds twice another voter's plus 3 ms, for 0.6 s: It hands over to that voter. For 2 minutes it then counts
//     as 100 ms slower than it was, unless it stays slow as a follower, so the lead does not circulate.
//   - The log has grown by 2 MiB in a second, within the last 20 s: The 3 ms become 25. A full uplink would follow the lead, so before a
//     hand-over for its round trip the leader holds its proposals for up to 1 s. If the round trip halves, it ignores its network delay for
//     20 s, as it does while a voter has that penalty for its own. A second and a third needless election each double the timeout.
//   - A voter's disk and store take twice as long as those of a majority plus 50 ms, for 0.6 s: It answers reads and writes with 503 until
//     that ends, and the SDKs and edges use the other replicas.
//   - A voter's network delay is twice that of a majority plus 25 ms, for 0.6 s, and the majority's is below 25 ms: The same, also for a
//     voter that is that far away. A read replica serves whatever its delay.
//   - A replica gets SIGTERM or SIGINT: It hands over if it leads, refuses new requests, and exits once the admitted ones are answered, or
//     after 1 s.
//
// # Recovery after a start
//
//  1. The replica needs answers from a majority of the voters that excludes itself and includes the leader, or else from all voters. It
//     then catches up with the best answer. Once all configured voters answer, a minority that they replace is not waited for, unless the
//     server signs unconfirmed entries. Nor is a majority that is no longer among the peers: the largest store then starts a new cluster.
//     A replica whose committed entries the best log contradicts replaces its data.
//  2. The log must contain the head of a serving voter, or else the logs of a quorum: 2f+1 recovered members of group 0, or all members if
//     f+1 have recovered. It must also contain the checkpoints of the ledger and the other aggregators, if they answer within 2 s more.
//     When most voters restart together, the running replicas repeat this step. A convicted log skips it.
//  3. If members are ahead, the leader applies its Raft log, and then loads their entries and values through Raft. It takes an entry that
//     the server has signed, or one that it has proposed and that no log of some quorum contradicts. The Raft term of a cold start is its time.
//
// Empty voters start a cluster only if the log is new or a member retains all of it and, above membership_version 0, every peer has
// answered. A replica ignores the messages of any other cluster.
//
// # Snapshots
//
// A replica that is further behind than the retained Raft log loads a snapshot of the current records. Before it replaces its data, it
// verifies the snapshot against the state root of the last final consistent verdict and replays the entries since then, with the signatures
// and the transition rule of those that are not saved. Without such a verdict, it uses the final saved head or the log's initial state.
//
// If most voters have not computed the snapshot's root within 2 s, it also has the batches since the last such root or the saved head, and
// the replica sequences them again. If the results differ, it asks the other voters. The sender takes those batches from its own Raft log
// or a peer's. If none has them, it sends nothing: bring back a disk that has, or migrate.
//
// These checks are skipped if the log is convicted, because the owner needs the data and verifies it in the migration. If for 5 s the
// sender lacks those entries or they exceed 1,048,576, a third replica must have the snapshot's head instead. After those 5 s, a recovering
// replica also takes a snapshot that ends below the saved head, and serves only once its log contains that head. In every case the replica
// signs nothing until a majority of the voters has the same root.
//
// Snapshots, history and missing values need a link of 16 KiB/s.
//
// After the snapshot, the replica serves at once and copies the older history from its peers, at about 100,000 entries a second. A week at
// 4,000 writes a second takes about 7 hours. missing_entries in /v1/status counts down, and the SDKs send requests that need the gap to
// another replica.
//
// The servers may be the only nodes with that history. Until it is copied, /readyz returns 503, and the leader changes no voter unless most
// of the new voters hold all of it. The entries come from the peer that retains the most. A peer that is down is waited for until it is
// removed from peers, unless one with at least this replica's retention has pruned them. If every peer lacks the same part, the replica
// becomes ready, logs an error each minute and keeps asking.
package replication
