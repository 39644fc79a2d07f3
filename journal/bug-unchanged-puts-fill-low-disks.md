# Puts of unchanged values filled the aggregators' low disks

**Found by** an independent, model-run test of the fix that accepts cancellations on low disks.

**Symptom.** Two of four aggregators reported low space, and a publisher put its unchanged values of 30 KB again. After 1,650 puts both disks of 400 MB were at their reserve, and every call failed.

**Cause.** A cancellation writes the current value again, or a tombstone if there is none. The server accepted every such write without a limit, but each one adds an entry with its inline value.

**Fix.** While the disks are low, a replica accepts such writes at 1 KiB/s for each signer after a burst of 1 MiB, and at 4 KiB/s for all publishers after 8 MiB.
One publisher therefore cannot block another's cancellations, and no number of them the owner's. Deletions of current values have no limit.

**Cost.** A cancellation beyond these limits is refused until they refill, which takes 33 s for an inline value of 32 KiB, and longer if the signer's other pending writes compete.

**Tests.** `TestUnchangedWritesAreLimitedWhileAggregatorDisksAreLow`, `TestCancellationsAreLimitedPerSignerAndInTotal`.
