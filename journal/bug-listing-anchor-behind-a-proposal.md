# A listed log stopped serving its anchor after a proposal

With the servers down, `TestLongMigrationAfterEveryAggregatorDiskIsReplaced` wipes one aggregator after another. In one run the third was
not ready after 2 minutes. Both wiped peers refused entry 11, "the first retained entry is 12", and the last peer alone is not f + 1 witnesses.

A listing ends at its source's checkpoint, and the last entry of that checkpoint verifies it. A store served that entry below its first index
only while it was the last of the log. That sufficed while every entry came with a checkpoint. Now the log can grow by a proposal whose
checkpoint never arrives. The cause is inferred from that run's log: the next run passed unchanged. A store test reproduces the refusal.

| Option | Outcome |
| --- | --- |
| Set the first index to the anchor's | Not built: the anchor has neither a value nor a link to the previous version, which readers of retained entries expect. |
| Recognize the anchor by the base of the hash tree | Not built: fetching the earlier hashes lowers the base. |
| Serve the checkpoint's last entry if it is still stored | Chosen. No format changes. |
