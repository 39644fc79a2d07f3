# The aggregators' slow replay made an honest provider unverified

**Found by** the project's own records.

**Symptom.** Aggregators that were short of CPU or disk speed reported `log_withheld` 4 epochs after an epoch's close, although they were busy with entries that the provider had sent.

**Cause.** One bound in blocks ended every deferral, because a provider can send valid entries without end.

**Fix.** The follower sums the time by which each received page exceeds its deadline of 100 µs an entry, and at least 200 ms. That overrun since the epoch's close extends the bound. Waits for the source and listings add nothing.

A provider gains nothing against nodes that have the stated capacity, because their overrun is zero. Every page spends its deadline from the bound, so a node that is n times too slow defers for at most 4n epochs.

**Rejected.** Stopping the clock in every block in which the node is slow has no bound: one slow page per block would defer a cheated epoch for ever.

**What no fix can cover.** Take an honest provider behind slow links, and a cheating one that signs a view beyond its log and then sends valid entries at the same rate.
Every aggregator receives the same messages at the same times in both cases, up to the view's size, which the cheater chooses. So both get the same verdict, and the cheater must get one within 2 epochs.
The same holds for a backlog of over 1.2 million entries, which is 4 epochs of deadlines. The verdict is `unverified`, never `convicted`, and a later `consistent` epoch covers it.

**Cost.** While over f aggregators are too slow, a cheated epoch's `unverified` is later by the same factor. They cosign nothing meanwhile.

**Tests.** `TestOwnLagOfManyEpochsIsNotOverdue`, `TestOverrunExtendsTheDeferralOnlyByTheSlowdown`, `TestOverrunBeforeTheCloseDefersNothing`, `TestOverrunCountsOnlyTheTimeBeyondEachPagesDeadline`.
The first had the same input as `TestEndlessReplayEndsUnverified` and the opposite assertion, so it now reports the overrun. `TestSlowLinksMakeNoHonestServerUnverified` is the expected failure.
