# Members hold a backlog of forced deletions

**Found by** an independent, model-run test of revocations.

**Problem.** A member had 256 slots for its clients' deletions, and freed one only at a confirmed head. In an outage or after a conviction there is none. Five publishers with 60 deletions each, or an owner with 300, made every later deletion and revocation fail. The slots also limited a bulk deletion to 64 a second.

**Design.** Holding a deletion and offering it are now separate.

| Question | Choice | Rejected |
| --- | --- | --- |
| How many it holds | 4,096 from clients and 12,288 from peers, which is what a last head can list. Each 64 bytes of a key count as one more | Freeing a slot once the log has applied it. That head may be abandoned, and an outage applies nothing. A plain count: with long keys a last head would have 20 MB |
| Fairness | Revocations have their own eighth. A signing key may use 4 times the free room outside a reserve, or a 32nd of all free room | Fixed shares: three publishers filled them. One share for the owner: a thief's deletions would keep the new key out |
| When the 5 s start | At the offer | At the acknowledgment. That keeps the promise for every deletion, but a thief's backlog then prolongs an outage: 4 sources of 2,509 take 20 s at the 512 a second that a server accepts from a member |
| The rate | 256 offers, each for at least 1 s, shared by the same rule | A limit on acknowledgments, which made bulk deletions fail |
| Checking against the log | Offers at each change, the others 64 in 50 ms, and each before its offer or a read of its key | All at each change, which is 32,768 lookups in one step |
| After a restart | An offer is due at once, and a queued deletion is not, so that flag is stored | All due at once, which again makes the server drain the backlog first |
| After a lost disk | The complete summary has the backlog | Each poll, which would send megabytes a second |

**A wrong first version** had only the factor of 4, as switches use for buffers, and counted revocations against both parts. It assumed that deletions leave. In an outage none does, so k greedy keys left 1/5^k, and six publishers or one owner key filled the queue. An independent, model-run test found that; `TestGreedySignersOfAnOutageLeaveRoomForANewOne` shows it. Any finite queue still fills: now with about 30 greedy signing keys that delete the longest keys.

**Cost.** One key gets 157 offers at once. A dishonest provider can take 5 s for each set, so the last of 2,509 deletions can stay confirmed for 80 s. Before, those were refused. A shorter delay for later sets would only scale that time, and would let a thief's backlog suspend an honest provider at each pause of that length. Clocks from the acknowledgment are the rejected option above. Reads from the aggregators fail for a key from its acknowledgment on.
A call of `Core.Cosign` takes 1.4 µs without deletions and 13 µs with 2,868, on the tests' log in memory.
A member of the fourth release cannot decode a complete summary with a backlog, so it cannot recover from an upgraded peer that has one.

**Tests.** `forced_backlog_test.go`, and `TestDeletionModel` with `TestMemberMutantsAreCaught`. The deterministic simulator has one key and one publisher, so that model drives the members' cores instead.
