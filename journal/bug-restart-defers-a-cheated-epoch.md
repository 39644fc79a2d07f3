# A restart of two aggregators lets the provider defer a later cheat's verdict

**Found by** the project's deterministic simulator ([simulated-cores.md](simulated-cores.md)).

**How it showed.** A provider that kept restarted aggregators behind could defer `unverified` by up to 4 epochs, at any later time.

**Cause.** A restart counted as at least a whole epoch of the node's own delay. That allowance applied to every epoch until the replay was current, which the provider decides.

**Fix.** The node knows how many blocks it missed, and gets as many to catch up, once. During an outage an honest server writes 5,000 entries a second, and a node that replays under 10,000 counts as slow.

**Cost.** If 2f + 1 aggregators return on links that carry less than twice the write rate, an honest provider can be `unverified` sooner than before.

**Still open.** A provider that sends entries slowly delays an epoch without a violation by up to 4 epochs. An aggregator cannot tell that from its own slow link, so a shorter bound would make honest providers `unverified`.
A faulty member that overstates its progress lets the server outrun the slowest honest one. Pacing by the slowest of all would let a faulty member throttle every write.

**Tests.** `TestEarlierRestartDoesNotDeferACheatedEpoch`. `TestVerdictIsFinalWithinTwoEpochs` has the expected failures; it models the aggregators' lag, not the server's pacing.
