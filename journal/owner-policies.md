# Owner policies

The owner's key was one file that could never change, and it alone could replace every server and aggregator. The ledger's side of a fix is a threshold check. The log's side is harder: an entry's validity must follow from the log alone, and a reader must verify records that any earlier key signed. Nothing here was measured.

## Where the log keeps a policy

| Option | Problem |
| --- | --- |
| The value of one reserved key | Aggregators outside group 0, snapshot links and evidence have no values |
| Versions of one reserved key, with the policy in the write | One state proof shows the latest. But readers need the whole chain, and snapshots, listings and successors drop replaced records |
| The online keys in the ledger's status | The log may be ahead of a client's status, and the list grows in a message that every session fetches |
| **One key for each policy, with the policy in the write** | Chosen. Every state has the chain under its root, and a reader gets it with an ordinary read |

The latest policy then takes two proofs, its own and the absence of the next. With the key, the registration and the activation that would be five, which exceeds the 40,960 bytes of evidence at the trie's full depth.
But evidence has to show only one broken rule. So it has either the two policy proofs or the other three.

## How a reader learns the online keys

Sending the chain with each response costs up to 1.7 KB for each policy, on every record of a publisher that an online key registered. Trusting the confirmation instead would let f + 1 aggregators and the provider forge a value, which they cannot today.
A reader instead fetches the chain when it meets an unknown key. The chain verifies itself from the first key, so that read needs no receipt. If the fetch fails, the response is rejected like any forgery, so its checkpoint is still attested.

## Ledger first

The contract orders policies, and an honest server takes only the final one. The other order would let a provider veto the replacement of a stolen root.
The contract keeps only the latest policy, so `owner apply` does not post one while the log lacks its predecessor, and a migration can always add the missing one.

One case stayed open, until the aggregators [enforced the policy](enforced-owner-policies.md). A thief of the first key and the provider together can put another first policy into the log while the provider refuses the real one. `apply` then fails, `migrate` refuses the state, and the owner restores an export into a new cluster.

## What the roots sign

An approval omits the sender and `first_epoch`, which is chosen at posting, hours after the signatures. It covers a successor's initial state, so a migration needs a second round of signatures while the log is retired.
Approving both steps beforehand would shorten that outage, but would let a thief of the online key choose the successor's state, which cannot be undone.

## Signers

`PrivateKey.Sign` returns no error, and it is public. A key from a `crypto.Signer` keeps that signature and returns zero after a failure, which no verifier accepts. `TrySign` returns the cause, and the outbox already treats a write without a signature as one to sign later.
An OpenSSH public key as the key file selects ssh-agent, as in git, so no command needs a new option.
