# Fallback reads of a frequently written key time out

**Found by** an independent, model-run test of revocation.

**Symptom.** With 50 writes a second, and members 0, 30, 60 and 90 ms away, 9 of 10 reads timed out although all members answered.

**Cause.** A read needed 2f + 1 equal latest records in one round, and threw each round away.

| Option | Result |
| --- | --- |
| A second round asks the members to vouch for a chosen older record | Not built. It always ends, but needs a new message, a history lookup inside the members' core, and a rule that keeps several keys at one log position |
| The client links the members' anchors by proofs | Not built. It takes 3 to 4 round trips, and a zero anchor cannot be linked |
| Delay the requests to near members | Not built. It does not cover differences in replay |
| Pool each member's answers across rounds | Chosen |

**Fix.** The argument for safety never needed one instant. Each member must have had the record as its latest at some time after the read began, and the simulator already asks them at different steps. A read therefore pools its rounds. If the second one fails too, and a member's record has changed, it makes up to 24 overlapping rounds, 15 ms apart. Every member then sends values of up to 64 KiB, because one that is fetched later is gone.

**Limits.** A match is certain only if a record lasts 15 ms and three members lie within 360 ms of each other. Otherwise it is a matter of chance in each attempt. A value above 64 KiB that is replaced in every round trip can still time out.

**Cost.** None if the first round agrees. A static disagreement takes two rounds for each attempt instead of one, and a changing key up to 26.

**Test.** `TestReadQuorumSpansRoundsButCountsEachMemberOnce`, `TestReadOutlastsARefusingProviderAndAChangingKey`, and their counterparts in `fallback.test.ts`. Only the tester's script exercises the overlapping rounds against real delays.
