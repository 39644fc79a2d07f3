# The backlog of a burst does not drain on a nearly full uplink

**Found in** the project's own records ([stream-uplink.md](stream-uplink.md)), which have the measurements.

**How it shows.** With about 40 of 200 Mbit/s to spare, thousands of operations were still in flight at the end of a run, and the lead moved twice. None failed.

**Cause.** Replication, pushes to the aggregators and responses share the leader's uplink. Its queue looks like a faulty link, so the leader hands over, and the queue follows the lead.

**Not fixed.** Shedding the leader's clients earlier was tried twice, and did not drain the backlog. Never handing over while the log is busy would pass the test, but keep a leader with a faulty link.
To tell the two apart, a leader would have to pause its traffic and see whether the delay falls. That needs a model of the uplink in the test, whose delay is constant, and new measurements.

**Test.** `TestLeaderThatFillsItsUplinkStays` is the expected failure. It shows the hand-over, not the backlog.
