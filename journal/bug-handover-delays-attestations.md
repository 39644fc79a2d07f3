# A handover delayed the previous epoch's verdicts

Found by an independent, model-run test: `tallyrod load` failed G2 in 2 of 2 replacements of all four aggregators, with 60.3 s against 60, and 105 s against 97 with a ledger outage.
At the boundary a client learns the new configuration's first epoch. It then discarded the relayed acknowledgments of the old group, which still audits the closing epoch,
and asked the new group, which acknowledges only for the next one. In the first run that happened to all 22 boundary attestations.

Both SDKs now accept relayed acknowledgments of the group that was in force one epoch ago, as they do its cosignatures.

## Without a relay

A direct delivery still asked the new group. Starting with the old one seemed to cost a timeout for a whole epoch, because its members refuse with status 503 once the window has ended, and a client retries that.
Both SDKs now start with the old group, and retry none of its members. Those run until a consistent epoch of the new ones, so the cost is one round of refusals, or the timeout of 5 s if over f of them are silent.
Clients of earlier releases still ask the new group.

**Tests.** `TestDirectDeliveryAsksTheGroupOfTheClosingEpoch`, and its counterpart in `confirmation.test.ts`.
