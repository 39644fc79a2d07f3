# A mirror's offline export had the puts behind a withheld revocation

**Found by** reading the code, and then shown on real processes.

**Symptom.** The provider withheld a revocation and kept signing the thief's puts. No aggregator cosigned them, but `export --mirror-directory` exited 0 with those puts and the stolen key's registration.

**Cause.** A mirror holds every entry that a server has signed, and the entries do not show what is withheld.

**Fix.** The mirror reads the status of group 0 every second. If f + 1 members report a withheld deletion or policy, it writes `withheld.json` with the last size that it saw a quorum cosign. It removes the file once a quorum cosigns again. While the file exists, the export fails, and `--allow-incomplete` exports up to that size or the saved one.

**Rejected.** Exporting only confirmed entries at all times would drop the last writes before every loss of the aggregators, which is when a mirror is needed.

**Remaining.** A mirror that reaches at most f members, or stops within a second of the suspension, does not know of it. The export with the flag lacks the revocation, and up to a second of confirmed writes.

Two ways to close that were worked out on paper, and not built:

| Rule | Counterexample |
| --- | --- |
| One member's report suffices while no quorum answers | A faulty member that outlives the others makes the last copy refuse its export |
| Without a quorum's status, trust only the entries for which the provider shows a confirmation | An honest provider with `signs_unconfirmed` that has lost its aggregators sends the same messages. The export would then lack every write since that loss, and the mirror may be their only copy |

**Cost.** One status request a second to each member.

**Tests.** `TestLongMigrationDropsThePutsOfAWithheldRevocation` and `TestTrustedSizeFollowsTheMembers`. `TestMirrorThatReachesOneMemberKnowsOfAWithheldRevocation` is the expected failure.
