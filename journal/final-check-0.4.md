# The independent check of release 0.4

**Problem.** The simulator runs the cores without their drivers, and `tallyrod check` shares its authors' assumptions. A model that wrote none of the code therefore listed the promises of the requirements and the manual, recorded real clients under faults, and checked the records with its own program.

## Method

Each procedure starts 7 validators, 3 servers and 4 aggregators as processes with default settings, so an epoch lasts 30 s. Six Go clients, four TypeScript clients on Node.js and a gateway share 60 skewed keys, and one client writes batches to 2,000 more.
They use every confirmation policy, both transports, the fallback, conditional writes, deletions and values on both sides of 32 KiB. A tenth of the calls have a short timeout, and three clients are killed or closed every 4 to 25 s.
An observer copies the log and reads every ledger record from every validator. After the faults, each outbox is drained, and new clients of both SDKs and `export` read every key back.

| Procedure | Faults |
| --- | --- |
| Server faults | The leader is killed, paused, partitioned, and restarted with an old and an empty disk. Then all voters pause for 7 s, all get old disks, two get empty ones, and all get empty ones. The edge is killed, and the ledger forks three times |
| Auditor faults | Aggregators and validators are killed, paused, partitioned, and restarted with old and empty disks. Then two aggregators are down, the ledger refuses writes for 32 s, and every node restarts. Two forks |
| Cheating provider | A proxy with the signing key serves deleted and replaced records to victims of both SDKs under each policy, during a 6-block fork. An aggregator loses its disk within 0.3 s. A migration without the old servers follows |
| Change of aggregators | All four are replaced, with a fork. When the first old member stops, an old member and the leader are killed and the ledger halts for 8 s. Afterwards all voters lose their disks |
| Forced revocation | The servers refuse a publisher's revocation for 62 s while two thieves write. An aggregator loses its disk just after the offer, and the ledger forks twice. All aggregators restart during a second refused deletion |
| Migration under censorship | The same refusal never ends. An aggregator is killed at the retirement |
| Revocation in a handover | The refusal starts 4 to 9 s before four new aggregators take over. All voters then return to disks from before it |
| Key rotation | A migration to the same hosts, with a fork. One aggregator loses its disk as it moves |
| Owner rotation | The online key is replaced during a fork while two thieves write. All voters then return to disks from before that policy. The roots sign a migration |
| Migration | At the retirement all servers, an aggregator and the command are killed, and the ledger forks. The successor's leader loses its disk |

The checker is Python and imports nothing of the product. It recomputes the log's Merkle roots, and takes the log as the witness of linearizability: each result must equal the log's state at its head, and the positions must respect real time.
A second check uses only versions and times, so it also covers the gateway, the fallback and a migration. The recorder uses the product's decoders and its verification of finality proofs, and `tallyrod verify` judges the evidence.
