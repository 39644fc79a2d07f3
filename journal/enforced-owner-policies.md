# Enforcing the ledger's owner policy

## Problem

The ledger ordered policies, but only an honest server made the log follow it. That left three holes, of which the second had a failing test and the others came from reading the code.

1. A provider could refuse the record of a policy, and go on confirming the writes of the stolen online key.
2. A thief of the first key and the provider could store a first policy of their own. `migrate` then refused the state.
3. After a restart in an outage of the ledger, an aggregator whose log lacked the policy could be retired by the replaced key.

## The log follows the ledger

| Option | Result |
| --- | --- |
| `owner apply` forces the record, as a deletion is forced | It needs a client to stay. A faulty member could also pass the thief's policy to an honest server. It does nothing against the second hole |
| An entry is invalid unless its policy is the ledger's | Validity would depend on the ledger's time, and a rotation could convict an honest provider |
| **Each member compares its log's policy with its final one, and the leader stores that by itself** | Chosen. It needs no message, and a suspension accuses nobody |

A member suspends at once for a policy that it does not know, and after 5 s for one that the log lacks. Reads from the aggregators leave out the records that follow a withheld policy, and stop altogether for an unknown one.
There is no `write_withheld` verdict, because a server that is cut off from the validators cannot know the policy. The price is that such a server, or over f such members, stop the confirmations until they reach the ledger again. They now [get the block from other nodes](bug-policy-suspends-honest-provider.md).

A provider could still commit heads that nobody had cosigned, and the suspended members reported them as held, so the stolen key's writes became `saved`. A member now holds no commitment beyond its confirmed size during either suspension, and sends [`ok` without values](bug-forced-deletion-gaps.md) beyond it. Withholding `ok` would have left the epoch without a verdict, or accused a server that cannot know the policy.
A migration still keeps the replaced key's unconfirmed writes, because a last head does not say at which size the policy became due.

The first draft kept the client's write of the record beside the leader's. `owner apply` then failed when the leader was first, because a second write of a policy is refused as out of sequence. Servers now refuse every policy from a client.

The simulator's log has one key, so a policy counts as stored some time after each member has seen it. That covers the withheld policy (mutant `withheld_policy_is_cosigned`). The other two rules have tests of the core only.

## Migration

A policy that the ledger never had is never confirmed, but it can be under a member's last head. The migration removes those policies from the state, and deletes each key whose record needs one.
Such a key's earlier value is lost, which the thief of an owner's key could cause anyway. Removing a record needs the state root from a new trie, since the store's has no removal.

## Retirement after a restart

The member stores its latest final policy, and refuses a retirement under an earlier one. That does not cover an empty disk, or a member that was down when the policy became final.
So it also needs a quorum of its group, itself included, whose summaries name no later policy. A summary has only the sequence: a policy from a peer could be the thief's. A peer that overstates it only excludes itself, and a retirement that the ledger shows needs no peer.
