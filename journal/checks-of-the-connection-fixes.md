# Checks of the tests that the connection fixes changed

An independent, model-run review read every existing test, harness, oracle and mutant that changed between `73e681da` and `8010da97`. It asked whether each replacement is as strict, and whether the old one was wrong. A verdict without a figure comes from reading. The mutants and the simulator's full range of seeds were not run again, and the regenerated outbox traces were not compared.

## Weaker, and hides something

| Test | Change | What it hides |
| --- | --- | --- |
| client `TestClientsOfANetworkShareTheProvidersConfirmation` | Streams instead of HTTP | [A regression over HTTP](#a-relayed-call-waits-behind-an-unanswered-one) |
| Simulator, `finishClose` | A victim whose relays were silent runs another session | A victim that reaches only members beyond its first f + 1 used to send them its receipts directly. If its reports are lost too, it now convicts only in a later session. G2 holds, since `Close` fails and the verdict is `unverified`. The exemption does not ask why the relays were silent |
| Simulator, `findMissingProgress` | Accepts a last verdict `unverified` in one case | A [gap in G3](bug-unconfirmed-checkpoint-of-a-frozen-log.md) that is older than these fixes. The old check was too strong in general, but a new rule could cover the seed that failed. The exemption is narrow, and the case has an expected failure |
| `load.recordWrite` | A result in state `saved` does not count as confirmed | Such writes left the checks of G8 and G9 in every run. That is [corrected](#changed-after-the-review) |

## Weaker, with a reason

| Test | Change | Justified by |
| --- | --- | --- |
| routing `TestSlowButLiveReplicaCausesNoHandshake` | Allows one dial at 300 ms, and no handshake | The old expected failure contradicted `TestSessionFailsOverOnceAndStays`. Its goal is dropped, not met: the mock delays TCP as much as the response, and a real node with only a slow queue would get the ClientHello. The review added a case without a dial at 165 ms |
| transport `TestFailedDialDelaysTheNextForAllCalls` | Reconnects within 3 s instead of 1 s, with 30 dials instead of 50 | The longer backoff. The bound followed the constant, and is now a literal |
| client `TestClientGoesToTheAggregatorsIfTheRelayFails`; TypeScript "a relay that stalls…" | No case in which every relay stalls | f + 1 silent members get no direct step, at the cost named for `finishClose`. A silent provider is still tested |
| client `TestSessionEndPostsOneMatchedAttestation`, `TestRestartedClientSendsOneMatched…`; `aggregator-outage.test.ts` | No relay is busy | After a busy relay, a matched attestation is no longer posted. New cases assert that, and that an unmatched one is |
| status `TestSilentSourcesAreHedgedInOrder` and its TypeScript twin | The quorum of validators is asked 3 to 4 s later | Longer turns and one more source. The times are still exact |
| session `TestUnmatchedAttestationIsNeverDeferred` | Unconfirmed sessions | A confirmed view is no victim's |
| Session harness; TypeScript "decided once two members are late", "an overloaded member is left…" | The query for violation notices fails at once, or is not counted | The simulator's `notices` workload and `report-pacing.test.ts` hold that query. The last test ignored every route but reports, and now ignores only that one |
| migration `TestMigrationFromTheLatestListing…` | A refusal, or the removal with an option | No rule can select the thief's records |
| inbound `TestOldConnectionExpiresOnlyInALongAcceptQueue` | Deleted | So is its mechanism |
| inbound `TestRegisteredNodePassesAFloodFromManySources` | A stranger is refused after 7 s instead of 0.75 s | The longer handshake queue |
| Mutant `C3_ignores_a_conviction` | A third patch | Notices are a third way to learn of a conviction, and have their own mutants |
| Two `woodvale-phones-cheats` scenarios | `fails_closed`, which lowers the default of `completed_fraction` from 0.999 to 0 | It is the SDK's default. Their traffic ends at the conviction, so their figures do not compare with earlier ones |
| routing `TestBacklogOfReadsLeavesConnectionsForAWrite` | 72 ms instead of 60 ms | The new test had omitted the link's jitter of a fifth |
| `package.test.ts` | 78,500 gzipped bytes instead of 74,200 | The added code. The target is 40,000 |

## As strict, or stricter

| Tests | Remark |
| --- | --- |
| status `TestStatusFromBeforeASleepReleasesNoCall` and its TypeScript twin | The aggregator's answer is safe only with a new nonce. Go asserted that, and TypeScript now does |
| client `TestOneFailedRelayCall…`, `TestValidatorsAreAskedOnlyAfter…`; server `TestEveryReplicaSignsOnlyWhileAQuorumCosigns`; ledger `checkLogStatus` | More assertions |
| client `TestSessionAsksItsProviderToRelayAReportAfterAConviction` | Replaced by `TestSessionCallsNoAggregatorAfterAConviction`, which allows no report. It uses `require`, and the old one used `wait` with `ContinueAfterViolation` |
| Former expected failures: the refused handshake, the stall of every replica, the busy edge, 12 replicas in both SDKs, the flow's backlog, slow downloads, the key of small order, the voter's backup | Their assertions are kept or extended |
| Simulator: `checkOperation`, `checkConfirmation`, `applyLoad`, the order of status sources | Stricter |
| Simulator: the relay schedule, the owner's last heads | They follow the product. No simulated client sees overloaded members, so those branches have no seeds |
| `isOverlappingCopy`, the outbox model, the aggregators' `getStatus`, the gateway's count, the routes that a withholding blocks | Stricter |
| The handshake order, `TestSuccessorEndsAWaitingCall…`, `TestRevocationDeletesOnly…`, `TestRouteOfAnotherRelease…`, the restore procedures; the routing, relay and status harnesses, and `restartCore` | Adapted, with exact assertions as before |
| The load's `Close`, pools and dispatchers | The same schedule, and closer to real clients |

## A relayed call waits behind an unanswered one

With the dial budget, a short call behind an unanswered one gets no second connection until a read or write asks for it. Relayed calls never ask. In both rows, one mock server holds a write that another client of the same `Network` has pinned to it.

| Over HTTP | `73e681da` | `b150bef0` |
| --- | --- | --- |
| The original test, in 48 processes on 2 busy cores | 0 of 384 runs fail | 20 of 349 fail, 4 of them by the write's timeout |
| `Attest` on that server, 10 runs | 0.35 s, no call to an aggregator | 1.0 to 3.0 s, and one call to an aggregator in every run |

A read took 0.2 s in both. On streams, 0 of 384 runs failed. No run returned a wrong result.

The review tried to move the test back to HTTP by first waiting for every pending confirmation. 2 of 381 runs still failed, so it stays on streams, and its failures are not fully traced.

## Changed after the review

A second model-run review, which had written none of these changes, checked them.

| Test | Change | Was the old test wrong? | Verdict |
| --- | --- | --- | --- |
| The workload of the servers' fault tests | It accepted the 429 of a replica without cosignatures | Only on starved cores, where the mock aggregators stall. None of these tests stops them | Too loose. With `-strict`, which CI runs, that 429 fails the test again. It could hide [a false stall](bug-election-counts-as-a-signing-stall.md) |
| `TestEveryReplicaSignsOnlyWhileAQuorumCosigns` | It repeated any 503 of a read three times | For the 503 of a late round or a timeout | Too loose: a replica could notice the stall after 6 s. With `-strict` it now repeats only the refusal of a late round, as every test does |
| `load.recordWrite` | In a run with a cheat, a saved write counted as unconfirmed | Yes for G9, which exempts it | Too loose for G8. The history now marks such a write as `saved`, and only G9 skips it |
| `retryTimeouts` | Without `-strict`, it repeats a call whose stream has ended with EOF or a timeout | Yes: the heartbeat is a timeout like the others | Accepted. Each repeat is logged, and `-strict` allows none |
| `TestFirstCallOnARetiredLogSeesTheRetirement` | One validator is asked, instead of more than a third | Yes: one now relays their signatures | As strict. The count only shows which path ran, and the retirement is still required |
| `TestBacklogOfReadsLeavesConnectionsForAWrite` | Its warm-up opens every connection | Yes: it timed dials | Stricter: the limit is 60 ms again. Without the limit on reads the write takes 108 ms, and the test fails |
| Three tests of package `status`, and two of `relayed-status.test.ts` | They follow the [shorter turns](bug-status-turns-outlast-a-call.md) | Yes: their times outlasted a call | As strict, with exact times. A check for which a response waits is no longer spread, by design, and has a test of its own |
| TypeScript's "under no policy does a session return a value" | Under `require`, the second read may fail as paused | Yes: the pause depends on the first read's duration | As strict: both reads must fail, and a conviction must be named by both |
