# One auditor's slow, large answer holds a call

**Found by** an independent, model-run test with a faulty minority.

**How it showed.** One aggregator that answered with 16 MiB at 32 KiB/s failed 26 of 36 fallback reads. One such validator held 17 of 24 `verdicts` commands for over 90 s, and `verdicts --follow` printed nothing.

**Cause.** In both SDKs, an attempt above 16 KiB/s was never hedged, which [spares a slow link](bug-verdicts-on-slow-link.md) a second copy. Only the delivery of attestations had opted out. Until its last byte, padding looks like a large answer on a slow link, and only another node can tell them apart. The same bytes also postponed the call's timeout.

| Option | Assessment |
| --- | --- |
| A fixed delay for each call | Each new call must remember it, and a large download would go to every node |
| A size limit for each route | A value may have 16 MiB, and a page of records over 1 MiB |
| Try a second node, and cancel it unless it is much faster | Padding at the link's full rate then holds the call for 16 MiB, which is over 2 minutes at 1 Mbit/s |
| Progress defers a hedge for a bounded time, by default (chosen) | Costs copies on a slow link |

**Fix.** The rule is in each SDK's one hedging loop, so it covers every call to aggregators and validators. Progress defers a hedge by 1 s, or by the call's age at the attempt's start if that is more. Downloads of values and record pages stop at f + 1 copies, which include an honest one. A page may take as long as the previous one before it is copied. Once a quorum has answered, no bytes postpone the timeout.

The commands' other downloads use `mirror.Failover` or `follow.Transfer`, which already compare their sources, and the queries of `status` have a fixed timeout.

**Tests.** `TestSlowLargeAnswersDoNotHoldACall`, where each case took 8 min 23 s of virtual time and now takes 1.2 to 11 s, `TestSlowLinkCarriesOnlyTheCopiesOfWitnesses`, `TestValidatorWithAnEndlessPageDoesNotHoldARead` and `slow-answer.test.ts`.

**A bug of the first fix.** An independent, model-run test found that `watch` could not resume on a link of 2 Mbit/s from entries that only the servers retain. The download was now late by its age, so the refusals of the four aggregators, a majority of seven, ended the call with "not retained". All three servers had also been sending the page.
An attempt that keeps moving a large response now outlasts any refusals, and the servers count as one party, of which one sends at a time. Later pages may take as long as the previous one. If no server has answered, the aggregators' refusals give `ErrUnavailable`, which a silent bucket had also turned into "not retained".
`TestRefusalsOfMostNodesDoNotEndADownload` and `TestHistoryIsUnavailableWhileOnlyTheAggregatorsAnswer` show both. A faulty node can therefore hold a call for entries that every honest one has pruned.

**Cost.** A download from the auditors that needs over 1 s shares its link with up to f further copies. With 4 aggregators, a large fallback read on a slow link takes up to twice as long. Reads and writes at the provider are unchanged, and so is [its padding](bug-padded-response-timeout.md).
