# Clients overload the other nodes while the aggregators confirm nothing

Known from the project's own records: at Woodvale's scale, [the ledger stopped](datagrams.md) when a provider withheld confirmations from clients without UDP, and when two aggregators were down.

## Fixed: the TypeScript SDK's posts

It sent every scheduled retry of every attestation to over a third of the validators, and polled their final state. It now has the Go SDK's rule:
an attestation that f + 1 aggregators have matched is posted only on request, at the start or when the page is hidden, and to one validator.
It stays uncovered until then, or until a quorum returns. `sdk/typescript/test/aggregator-outage.test.ts` shows this.

## First runs, which did not reproduce it

Seven validators and four aggregators shared one core, three servers and three edges another, and the Go clients four. Other work used the same cores, at a load average of 70 to 160.
Each row is one run for each policy, and no history was checked.

| Clients | Fault | Blocks | Operations |
| --- | --- | --- | --- |
| 500 without UDP, `wait` and `require`; 1,200, `require` | Confirmations withheld for 25 s | 2 a second | None failed |
| 100, `require` | 4,000 callers with a new connection, then a new datagram key, for each status query | 2 a second | None failed |
| 3,000 with shared connections, `wait` | Two aggregators down for 62 s | 2 a second | None failed; no stall |
| 1,000 independent, `require` | The same | At least 1.5 a second | Refused during the outage, and served within 20 s of its end |
| 1,000 independent, `wait` | The same | At least 1.5 a second | Fell behind after 50 s; 5,674 failed. A repeat fell behind too |

The last row probably shows the load process's limit: in a repetition the outage tripled its CPU time, and it completed every operation while it had enough cores.

## Fixed: the validators' load grew with the outage

**Found by** a model-run repetition with sessions of 5 s, since the load follows the sessions and not the operations.

**Symptom.** The validators' CPU time grew from 12% to 65% of a core in 70 s. Blocks slowed to half their rate, with reorganizations of up to 9 blocks, and stayed slow until the load ended.

**Cause.** There were two. The end of each session posted every attestation that the outage had left in the outbox, which filled the validators' queue.
Each validator then executed all waiting attestations twice in every slot, on the goroutine of consensus and outside the anonymous callers' time share. That was 38% of its CPU time.

**Fix.** In both SDKs, a call that signs a new attestation posts no earlier matched one. A validator examines the whole queue only for its own blocks and in every eighth slot, and otherwise stops after 16 refusals.
Stopping always would let the full lane of an earlier log hide the attestations of its successor. The two changes were measured only together.

Validators and aggregators shared one core, servers and edges another, and the independent Go clients had two. Each row is one run of `tallyrod simulate`. Without the fault, the first core was 50% to 60% busy, and 85% in the last row.

| Code | Online clients, operations a second | Fault | Blocks a second | Service |
| --- | --- | --- | --- | --- |
| Before | 800 with sessions of 30 s, 470; `wait` and `require` | Two aggregators down for 70 s | 2 | Normal within 15 s of its end |
| Before | 400 with sessions of 5 s, 330; `wait` | The same | About 1 | Still overloaded 40 s after it, without a verdict. A second run with more client cores was worse |
| After | The same | The same | At least 1.8 | Normal 20 s after it; 3 operations failed |
| After | The same under `require` | The same | At least 1.7 | Refused during it, and normal 10 to 20 s after it |
| After | 660 without UDP and with sessions of 5 s, 490; both policies | Confirmations withheld for 40 s | 2 | None failed |

**Cost.** An earlier matched attestation whose post was lost stays uncovered until a quorum returns, or until a call has nothing new to sign. A redundant attestation can hold its place in the queue for 8 slots instead of one.

**Tests.** `TestSessionEndPostsOneMatchedAttestation`, `TestWaitingAttestationsAreNotExecutedInEverySlot` and `aggregator-outage.test.ts`.

## Fixed: each session sent its whole outbox

**Symptom.** The aggregators' load grew with the outage, and the overload outlasted it.

**Cause.** A session sent every uncovered attestation at its start, at its end and every 7.5 s.

**Fix.** Both SDKs store a key under `matched/` for an attestation that f + 1 aggregators have matched. The newest of these in each group is the probe, and the others are sent only once it has a quorum.
Otherwise they share its result and take the ledger's steps as before. Leaving those out too would keep posted attestations in the outbox until it is full.
An attestation without the key never waits, because it may hold a victim's view. A probe with an unmatched view and at most f matches removes the keys. The oldest would be a wrong probe: other aggregators could match it and lack the later views.

The scenario had 400 clients with sessions of 5 s under `wait`, and two aggregators down for 70 s, on the same cores as above. Each row is one run, at a load average of over 200.

| Code | Failed of 33,000 operations | Read p99 | Clients' peak of file descriptors | Service after the outage |
| --- | --- | --- | --- | --- |
| Before | 614 | 31 s | 20,000, the limit | Overloaded until the load ended, 20 s later |
| After | 0 | 6.3 s | 9,420 | Normal within 10 s |

**Cost.** When a quorum returns, the earlier attestations follow one delivery later. The TypeScript bundle grew by 290 bytes.

**Tests.** `TestSessionsInAnOutageSendABoundedNumberOfAttestations`, `TestUnmatchedAttestationIsNeverDeferred`, `TestRestartedClientSendsOneMatchedAttestationUntilAQuorumReturns` and `aggregator-outage.test.ts`.

## Still open

The recorded stops had far more clients for each validator, so these runs do not show that they are gone.

Clients without UDP now load the validators without any fault, because each checks the log's status every epoch: 500 of them made about 110 handshakes a second with 7 validators.
