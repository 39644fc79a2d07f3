# An empty replica logged that a healthy peer had sent corrupt data

**Found by** an independent, model-run test of the core.

**Symptom.** Just after its start, a new voter logged the error `a replica submitted corrupt data or an invalid signature`. No result was wrong.

**Cause.** Until it has a snapshot, its cluster ID is zero, as in a cluster of an earlier release. It therefore left the tag on a submission that it was asked to verify, and could not decode that.

**Fix.** It ignores such a submission, as it does any message of another cluster.

**Cost.** None.

**Tests.** `TestReplicaWithoutAClusterIDVerifiesNoTaggedSubmission`.
