# A handover delayed the previous epoch's verdicts

Found by an independent, model-run test: `tallyrod load` failed G2 in 2 of 2 replacements of all four aggregators, with 60.3 s against 60, and 105 s against 97 with a ledger outage.
At the boundary a client learns the new configuration's first epoch. It then discarded the relayed acknowledgments of the old group, which still audits the closing epoch,
and asked the new group, which acknowledges only for the next one. In the first run that happened to all 22 boundary attestations.

Both SDKs now accept relayed acknowledgments of the group that was in force one epoch ago, as they do its cosignatures.
A client without a relay still asks the new group, and so do released clients. Starting with the old group could cost each direct delivery a timeout for a whole epoch; that was not measured.
