# Replicas of two logs formed one Raft group

**Found by** an independent, model-run test of the core.

**How it showed.** After a key rotation that switched the servers host by host, healthy voters exited as diverged. One voter with its files from before the rotation could stop the successor.

**Cause.** The peer port authenticates only node keys, which both logs shared. The first version of the [cluster ID](bug-second-raft-cluster.md) hashed only the voters, so it was equal too.

**Fix.** The cluster ID covers the log ID, and recovery queries and answers of another log are ignored.

**Cost.** Each submission is copied once more for its tag. A peer of an earlier release names no log, so upgrade before a rotation.

**Tests.** `TestReplicaDoesNotRecoverFromPeersOfAnotherLog`, `TestMessageOfAnotherClusterIsIgnored`.
