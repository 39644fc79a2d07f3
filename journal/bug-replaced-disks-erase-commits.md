# Replacing disks one at a time let a correction skip a confirmed write

**Found by** an independent, model-run test of the aggregators' handover.

**Symptom.** New aggregators confirmed a write [without a final start](bug-takeover-needs-finality.md) and went down with the provider. Each replaced aggregator got an empty disk in turn, and then a restart.
`configure` accepted the previous list as a correction, and `migrate` produced a successor with the older value.

**Cause.** A member kept its peers' commits only in memory, and committed again only if the new group answered. After the last restart nobody knew of a commit, so the group aborted.

**Fix.** A member of the replaced group 0 that has not aborted adopts any peer's commit as its own, durably and during its recovery. It still never casts both votes.

**Rejected.** Adopting only after f + 1 commits: a recovery hears 2f peers, of which only f need have committed.

**Cost.** One faulty replaced member could already prevent a correction by claiming a commit. Stopping it and restarting the others no longer undoes that: the owner must start the new members or migrate.

**Tests.** `TestCommitsOutlastTheReplacementOfOneDiskAfterAnother`, `TestMemberThatHasAbortedAdoptsNoCommit`.
