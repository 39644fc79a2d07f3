# A read replica that was cut off stayed ready

**Found by** an independent, model-run test of the servers' storage.

**How it showed.** `/readyz` stayed 200 while every request waited 2 s and failed.

**Cause.** Only a campaign made a replica forget its leader, and a read replica never campaigns.

**Fix.** It forgets a leader that has been silent for `election_timeout`. While the log is busy it waits four times as long, because heartbeats queue behind appends and it has no probes.

**Incomplete at first.** A read replica that reached only the leader stayed ready too, although it needs the roots of most voters to sign. So did one of five voters.
Every voter reports its root every 100 ms, so a replica now refuses requests after 2 s without a majority's reports.

**Cost.** None known.

**Tests.** `TestReadReplicaForgetsASilentLeader`, `TestReplicaThatHearsOnlyTheLeaderDoesNotServe`.
