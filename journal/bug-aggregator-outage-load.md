# Clients overload the other nodes while the aggregators confirm nothing

Known from the project's own records: at Woodvale's scale, [the ledger stopped](datagrams.md) when a provider withheld confirmations from clients without UDP, and when two aggregators were down.

## Fixed: the TypeScript SDK's posts

It sent every scheduled retry of every attestation to over a third of the validators, and polled their final state. It now has the Go SDK's rule:
an attestation that f + 1 aggregators have matched is posted only on request, at the start or when the page is hidden, and to one validator.
It stays uncovered until then, or until a quorum returns. `sdk/typescript/test/aggregator-outage.test.ts` shows this.

## Not reproduced: the stop of the ledger

Seven validators and four aggregators shared one core, three servers and three edges another, and the Go clients four. Other work used the same cores, at a load average of 70 to 160.
Each row is one run for each policy, and no history was checked.

| Clients | Fault | Blocks | Operations |
| --- | --- | --- | --- |
| 500 without UDP, `wait` and `require`; 1,200, `require` | Confirmations withheld for 25 s | 2 a second | None failed |
| 100, `require` | 4,000 callers with a new connection, then a new datagram key, for each status query | 2 a second | None failed |
| 3,000 with shared connections, `wait` | Two aggregators down for 62 s | 2 a second | None failed; no stall |
| 1,000 independent, `require` | The same | At least 1.5 a second | Refused during the outage, and served within 20 s of its end |
| 1,000 independent, `wait` | The same | At least 1.5 a second | Fell behind after 50 s; 5,674 failed. A repeat fell behind too |

The last row is open. The cause was not traced; the suspect is the clients' retries of a growing outbox against the dead aggregators.
The recorded stops had far more clients for each validator, so these runs do not show that they are gone.

Clients without UDP now load the validators without any fault, because each checks the log's status every epoch: 500 of them made about 110 handshakes a second with 7 validators.
