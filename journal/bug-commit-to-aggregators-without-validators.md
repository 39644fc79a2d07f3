# A list whose new aggregators lost the validators could not be corrected

**Found by** an independent, model-run test of the fix for [a pause of finality](bug-takeover-needs-finality.md), which caused it. A second one showed the case of a firewall.

**Symptom.** Four new aggregators lost their links to the validators before the takeover. Nothing was confirmed or audited, and `configure` refused the previous list.
If they started or restarted without those links, calls were confirmed, but no epoch closed and nothing was saved.

**Cause.** A new member's summary showed its first epoch from its recovery on, so the replaced group committed to members that could post nothing.
A member that starts without validators follows its peers' final state, so its tip also reaches the first epoch.

**Fix.** The summary shows the first epoch only once that is open at the member's tip. While its ledger state comes from another node, a new member shows a final sequence below that of its unstarted configuration.
Both only withhold commits. The second rule ends once the member knows of one commit, because no correction can follow that.

**Rejected.** A stored first epoch does not cover a tip that follows the peers. A lower epoch in the summary would weaken the peers' recovery, which takes the highest one.

**Cost.** A commit waits for the tips of a quorum of each new group. New members without validators no longer confirm calls, so confirmations stop until they reach the validators or the list is corrected.
With default settings, the correction and its first consistent verdict took 13 s.

**Tests.** `TestListWhoseNewMembersLoseTheValidatorsCanBeCorrected`, `TestListWhoseNewMembersRestartWithoutValidatorsCanBeCorrected`, `TestListWhoseNewMembersHaveOnlyRelayedStatesCanBeCorrected`, `TestMembersWithRelayedStatesTakeOverAfterOneCommit`.
