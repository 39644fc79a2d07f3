# A newer disk did not restore service

**Found by** an independent, model-run test of upgrades and daily operation.

**How it showed.** All voters had started once on outdated disks, and rightly refused to serve. They still refused after one, and then two, had their current disks back.

**Cause.** The outdated voters had elected a leader. Its empty entry had a later term, so Raft counted the complete log as the older one, and had committed entries that conflict with it.

**Fix.** A replica that lacks a signed checkpoint, and whose log does not grow, asks its peers for that head. It loads a verified snapshot from one that has it, or that extends its own log, and restarts inside the process, which discards its Raft log.
An unchecked leader proposes no batch, so the outdated log stays a prefix.

**Rejected.** Forbidding the election needs to know whether the unapplied end of the Raft log contains the checkpoint, which is known only after an election has committed it.

**Cost.** One new route between peers. One newer disk does not suffice beside two empty ones ([bug-majority-of-lost-disks.md](bug-majority-of-lost-disks.md)).

**Test.** `TestOutdatedVotersContinueFromANewerDisk`.
