# A slow aggregator sent every session to a quorum of validators

**Found by** an independent, model-run reading of the last changes of the status check.

**Symptom.** The provider and one aggregator both answered that the validators had signed no status, although those ran. Each session that needed a status then dialed a quorum of validators, at once and for an epoch.
With four validators whose answers took 700 ms to reach the servers and the aggregators, each of 5 commands dialed three.

**Cause.** A relay gave that answer whenever its batch had no signatures after 600 ms. It did not tell its own delay from an outage of the ledger, and a client cannot.

**Fix.** An aggregator follows the ledger anyway. If its batch times out within 2 s and two blocks of a new final block, it answers 503. Both SDKs take that for a busy relay, and go on to the next member and then to one validator. Each of 5 commands now dialed one.

| Rejected | Why |
| --- | --- |
| The client ignores that answer while the members are overloaded | [First reads then failed in an outage of the ledger](outage-recovery.md) |
| The client then asks one validator's relay for 1.5 s before the quorum | Built in both SDKs. With paused validators and handshakes of 2 s, a command took 8 to 9 s instead of 6. With handshakes of 3 s, 1 of 8 failed, and the unchanged client comes as close as 10 s there |
| The relay remembers its last successful batch | An overloaded one may have none |

**Cost.** Those commands took 3.9 to 5.9 s instead of 1.7 to 2.2, because a busy member keeps its turn. The same holds in the first 3 s of a pause of the validators.

An independent test put the client as far from the validators as the nodes. A first read then took 7.6 to 9.1 s instead of 3.6 to 4.6 at a round trip of 700 ms, and 2 of 8 failed at 1.3 s. At 400 ms both take 0.6 s. The fix stays, because without it a provider alone can overload the aggregators and then send every session to the validators, which delays its conviction. A longer batch while finality is recent would cover distant validators, but it changes the relay's cadence under overload and was not built. `TestRelayFarFromTheValidatorsGivesAnAnswer` is the expected failure.

**Not covered.** A faulty aggregator can still give that answer, and so can one whose ledger updates stall for over 3 s.

**Tests.** `TestRelayThatSeesFinalBlocksReportsNoOutageAfterItsTimeout`, `TestFinalityIsRecentOnlyAfterAnIncreaseOfTheHeight`.
