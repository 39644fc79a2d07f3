# An aggregator that missed the takeover prevented a correction

**Found by** an independent, model-run test of the fix for [a pause of finality](bug-takeover-needs-finality.md), which caused it.

**Symptom.** Two new members never started, one that stayed was down at the takeover, and a replaced one was lost before its abort. `configure` refused a correction although three of the four previous members ran.

**Cause.** An abort needed answers from a quorum that had reached the first epoch. The returning member recovers from the unstarted group, so its epoch never advanced.

**Fix.** An answer also counts if it arrives after the verdicts of all earlier epochs are final. A summary lists its sender's commits during recovery too, and any commit still prevents the abort.

**Cost.** A member that stays and has an empty disk now counts in that quorum, as a replaced one did. If over f members lose their commits with their disks while every other committed member is unreachable, the group can abort.

**Tests.** `TestMemberThatMissedTheTakeoverAborts`.
