# The backlog of a burst does not drain on a nearly full uplink

**Found in** the project's own records ([stream-uplink.md](stream-uplink.md)), which have the measurements.

**How it shows.** With about 40 of 200 Mbit/s to spare, thousands of operations were still in flight at the end of a run, and the lead moved twice. None failed.

**Cause.** Replication, pushes to the aggregators and responses share the leader's uplink. Its queue looks like a faulty link, so the leader hands over, and the queue follows the lead.

**Failed attempts.** Shedding the leader's clients earlier was tried twice, and did not drain the backlog. Never handing over while the log is busy would keep a leader with a faulty link.

**Fix.** Before a hand-over for its round trip, the leader of a busy log holds its proposals back. If the round trip halves before 150 ms have passed since its last commit, the queue was its own, and it stays for 20 s.

**Cost.** In virtual time a drain took 100 to 475 ms, about the length of the queue, during which the uplink still sends. With 50 or 200 ms of real delay, a busy leader hands over 175 to 350 ms later and commits nothing new meanwhile.
A fault within 20 s of a successful drain is noticed that much later. A full uplink that drops packets without queueing them still causes one hand-over.

**Not measured.** The runs on capped links were not repeated, so it is unknown how much faster their backlog drains. It still needs spare capacity.

**Tests.** `TestLeaderThatFillsItsUplinkStays`, `TestLeadDoesNotCirculateWithAFullUplink` and `TestBusyLeaderWithASlowLinkHandsOver`. The first two now model a queue and allow no change of leader.
They used to inject a constant delay, which is a faulty link, and whose first 450 ms equal the pause after which `TestBusyLeaderIsReplacedAsFastAsAnIdleOne` demands an election. That case keeps its limits as `TestLeadChangesRarelyWhenADelayFollowsIt`.
