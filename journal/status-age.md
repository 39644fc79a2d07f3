# The age of a status, and checks that fail

## Problem

Replaced aggregators are assumed to stay honest for one epoch after their handover. Reading the code showed three ways in which a client could trust them for longer.

1. A validator signed a status whose final block was up to 27 s old, and the client used it for a further 30 s.
2. Any failed check counted as a check, so that reads outlast an outage of the ledger. A provider that withholds the relay and exhausts the validators' 10,000 anonymous proofs a second caused such a failure at will.
3. A direct proof has no age, and three of seven sufficed. With the other validators refusing, those were the two faulty ones and a partitioned one.

## The age

| Option | Result |
| --- | --- |
| Sign for a shorter time | Every stall of finality beyond that time sends all clients to the validators. Today they stay away for 21 s |
| A shorter validity for every status | It would have to be 9 s, which triples the checks of a healthy session |
| Assume honesty for two epochs, or let `configure` wait longer | Moves the bound to the operator |
| Distrust the old group one verdict earlier | Two late verdicts can be in one block, and then it gains nothing |
| **Each signer states its lag, and the client subtracts the largest** | Chosen. The lag is the final block's age beyond the confirmation depth, so it is about 0 on a healthy ledger. It costs a byte for each signature |

A faulty validator can claim the largest lag. Its clients then renew every 4.75 s instead of every 15 s, on the connection that they have.

## Failed checks

| Option | Result |
| --- | --- |
| No failed check counts | An outage of the validators stops every read after 30 s at most. The ledger may only delay verdicts |
| It counts only within some hours of a successful one | Most clients are online for minutes a day, so they would still fail, and a long offline time is no evidence |
| It does not count after any refusal | One faulty validator could stop the reads of an outage. So could the last two honest ones, which all clients then ask |
| **It does not count if any validator refused, and over a third refused or answered** | Chosen. So many include an honest validator that runs, so this is no outage |

A direct check now asks a quorum, five of seven, which shares an honest validator with the quorum that made a block final. Three proofs still suffice once the others have failed without a refusal.
That costs two more handshakes, only when neither the provider nor the aggregators relay a status. With more than two validators down, such a check takes its whole timeout of 2 s.

A flood during a stall of the ledger now fails reads, where it used to go unnoticed. That is the price of the rule.

## What no rule can cover

Take a client for which all honest validators that are current stay silent, while its provider and its known aggregators cooperate. It receives the same bytes in an outage with honest nodes as after a replacement with faulty ones.
It either fails in the first case or is deceived in the second. The SDKs keep reading, and assumption A4 says so. Nothing here was measured.
