# The server signs last

## Problem

A replica signed a checkpoint as soon as the voters agreed on its root, before any aggregator had the entries. Two expected-failure tests showed the cost:
voters restored from a backup contradicted a checkpoint that only a client held, and aggregators behind slow links could not tell an honest provider from one that withholds its log.

## Options

| Option | Result |
| --- | --- |
| Stream checkpoints as before, and hold them back only from clients | Unsound: one aggregator keeps the checkpoint and convicts the restored voters |
| Stream unsigned heads | A provider could try invalid entries on the replay at no risk, and a member could not trust a page from a peer or through a proxy |
| Stream heads under a second signature purpose that convicts only for an invalid entry | Chosen. It costs the leader one more signature a tick, and each member one more verification |

## Decisions

- The key moved from `sequencing` to `cosigning`. That core already held responses until a quorum covered them, so one hold and one lock do both jobs. Proofs are built before the hold, and every replica signs by itself, so no round trip is added.
- The latest checkpoint travels with the next page and shares its sync. A message of its own would put a second sync before the next tick's. Only the last checkpoint of a burst goes alone, at least 25 ms later.
- A page under a proposal is an `EntriesResponse` with a trailing field, in another Go type. A mirror cannot decode one by mistake, and one route serves both, so a fault that blocks `/v1/entries` blocks both.
- A store whose checkpoint is beyond its entries refuses a proposed page that does not reach that checkpoint. Otherwise it could leave the only signature that stands for the views it has matched.
- A replica signs any confirmed size, also within a batch, so a member that cosigns only a prefix still gets a checkpoint.
- A restarted replica adopts checkpoints of its own log from the ledger and from the members' answers. Members that a missed commitment has suspended cosign nothing new, so it could otherwise never commit.
- Only a final conviction or verified evidence allows early signing. A conviction at the ledger's tip does not, since that has no proof.

## What the first design missed

- Under load a member's state is always ahead of its checkpoint, and the trie proves only the latest state. So no conviction would have named a key. The aggregator now keeps a state proof until a checkpoint covers it.
- For the same reason a listing of records had writes whose entries no caller could get. A member now lists the state at its checkpoint.
- The simulator expected every replica's checkpoint to reach the end of the log. Three of its 200 default seeds failed, all with a retirement, after which nobody cosigns.
- Signing last does not give evidence for a read that misses only an unconfirmed write. A dishonest provider still signs two private branches whose receipts do not contradict each other, and that cheat ends `unverified`.

## Why that cheat leaves no evidence

Take a deletion at index 11 under checkpoint A, and a read of the old value at index 1 under checkpoint B. In one execution an honest provider with `signs_unconfirmed` serves the read, then the deletion, and loses its disks.
In another, a dishonest one serves the deletion, then the read on a second branch, and hides both. Only the real-time order and the hashes within A differ, and the provider never reveals those.
Evidence would need the clients' word or clocks for the order, and dishonest clients could then convict the honest provider.

Nor is the unconfirmed signature itself evidence, even against a provider that promises to sign last: a client can remove a confirmation from a response. A client that accepts only responses with a confirmation has the policy `require`, the default, under which neither call succeeds.
So this is a limit of `wait` and `background`. This is an argument, and no model has checked it.
