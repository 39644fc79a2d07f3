# When a confirmed session attests

## Problem

Every session that stayed online asked for the epoch boundary and attested there: a query per session and epoch, and a burst at each boundary.
The audit covers a confirmed operation [without its attestation](withheld-checkpoints.md), so neither made its verdict earlier.

| Option | Assessment (by argument; none was measured) |
| --- | --- |
| Attest only at the close | A gateway never closes, and its operations would never be provable |
| Spread over the whole epoch after a boundary query | Keeps the query |
| One epoch after the first operation (chosen) | No query, and attestations arrive as evenly as sessions start |

A view that stays unconfirmed for 1/16 of an epoch, a rejected response and a restored session move the attestation to the boundary, timed from that view.

Its gain was measured only together with the relayed status, at half of `woodvale-phones.yaml` for 30 s, in three alternating runs each on 32 cores:
aggregators took 45 to 47 µs per operation in place of the third release's 55 to 65, and all nodes 221 to 222 in place of 270 to 312.

## Cost

An operation's verdict is the first that covers its log position, which can precede the epoch of its attestation. Histories therefore record log sizes.
The offline proof needs the bundle, so it can be available one epoch later than before, unless the client attests earlier.
