# Two of five voters could sign a root and stop the other three

**Found by** an independent, model-run test of the fixes to the servers.

**How it showed.** Two voters computed the same wrong root ([bug-quota-after-joint-upgrade.md](bug-quota-after-joint-upgrade.md)). In one run, the three correct ones exited as diverged.

**Cause.** Two equal roots decided, whatever the number of voters.

**Fix.** Signing and outvoting both need as many equal roots as make a majority of the voters.

**Cost.** With more than three voters, each reports every batch to every replica. Beside followers of an earlier release, a response can wait for their report of every 100 ms. Neither was measured.

**Test.** `TestRootAmongFiveVotersNeedsAMajority`.
