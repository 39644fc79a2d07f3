// Package aggregator is the node that collects attestations, replays the log and
// posts to the ledger. It connects an audit.Core to the clock, the disk and the
// network.
//
// # Audit
//
// An aggregator acknowledges attestations after syncing them to disk. It also replays the server's log, cosigns it, and posts bundles,
// reports and evidence to the ledger until they are final. It adopts every server-signed checkpoint that it sees, from clients, from peers
// and in blocks of any branch. It reports ok for an epoch only when its log contains all of them. Until the log is convicted it drops none:
// those that do not fit in memory wait on disk, and overflow_epochs in its status is then above 0. A client that meets a full queue or a
// nearly full disk gets 429 and no acknowledgment, so it keeps its view.
//
// When the server has withheld something that a closed epoch needs for 4 blocks, the aggregator reports it overdue once per block, whatever
// its own speed or free space. Entries that f+1 aggregators have reported held are not withheld. All closed epochs up to the last one with
// a missing view are reported together.
//
// A node that was down, paused or cut off from the ledger gets as many blocks again to fetch entries, unless f+1 members have reported the
// epoch overdue. One that relays a proof which settles the epoch waits for the ledger first.
//
// A node that was absent, at its disk reserve or polled by no peer for over 6 blocks while clients attested at a boundary keeps that window
// open for a third of an epoch after its return, so that their retries join the same epoch. That ends as soon as the others close the
// epoch, and does not apply to an empty disk.
//
// A view below the node's log hashes is overdue only after 4 epochs of unanswered requests for its proof.
//
// The aggregator asks for the receipts of every view that it cannot match, and compares them with its records on arrival, also while its
// replay lags. Receipts that convict are always taken. It keeps 1,024 others a second, until its log contains them or contradicts them. A
// conflicting view that came without a report waits 1 s for its receipts before it convicts alone.
//
// A conviction names the write that a stale read missed if the victim uploads its receipts. If the replay has not reached that write,
// evidence without receipts convicts at once, and a second conviction names the write when the replay gets there, up to 4 epochs later.
//
// Attestations get half of the cores. They get down to an eighth while streamed entries queue, or while it lacks over 16,384 entries.
//
// # Recovery
//
// At every start, the node acknowledges and reports nothing until it has the ledger's tip and the views of 2f peers of its group.
// Recovering nodes answer each other. It cosigns and is ready only once its log contains the last heads of any 2f peers. While the
// validators do not answer, it takes the latest final block from a peer that has kept running or, after 2 s, from such a server, and adopts
// that node's checkpoint.
//
// It then replays the entries that it lacks. If those are pruned, or if it is empty and the log has over 4,194,304 entries, it loads only
// the current records, and verifies them against a final commitment that f+1 aggregators hold, or against a later head that f+1 members of
// one group have replayed. Replaced members count during their handover. It leaves a source that lists less than 4 MiB/s, and accepts
// slower ones, down to 64 KiB/s, only if none is faster. Afterwards it copies the older log hashes, newest first, and the current values.
// It audits meanwhile, and is ready only while it has the saved head with all hashes and values, also on a convicted log. Wait for that
// before you replace or upgrade the next aggregator. After a long outage, emptying its data directory is therefore faster than replaying.
//
// At every start the node reads all its values before it is ready or reports held. It repeats that after 100 times the duration, and at
// least 10 s. In object storage it only checks that each object exists.
//
//   - A value is missing or damaged: The node logs an error, is not ready, and fetches the value from a server or peer. It serves its other
//     values meanwhile.
//   - A file of attestations is damaged: A start removes the damaged ones from the latest file, keeps the others and logs an error. If that
//     epoch's bundle is signed, the node answers its proof requests with 500, and clients ask the other aggregators. No verdict depends on
//     these files.
//   - Its log is corrupt: It exits. Start it with an empty data directory.
//   - Less than 1.5 GiB is free, or less than 3/8 of a smaller disk: It logs a warning, and prunes entries with their replaced values 2
//     epochs after they are saved. While over f members of a group are in that state, the servers refuse puts with 424, except those of
//     registrations and _max_stored_bytes, and 4 KiB/s of replacements of up to 32 KiB. Reads, deletions and verdicts go on. Cancellations
//     and other writes that change no value pass at 1 KiB/s for each signer and 4 KiB/s in all, after a burst. A refused put stays pending,
//     unless its client deletes the key. A client of an earlier release must cancel it first. Delete keys or add space.
//   - Less than 1 GiB is free, or less than a quarter of a smaller disk: It stops replaying, answers attestations with 429, and is not
//     ready. It reports no ok, and keeps an epoch's window open for up to one more epoch. It still serves its data and answers a migration.
//     It resumes when space is free.
//   - A successor log has a consistent verdict, and the node is ready: It deletes the large values of earlier logs, and the rest of each
//     generation-N/ directory once its attestations are older than attestation_retention.
//   - The node has paused and holds a successor's saved values, which may take 3/4 of the reserve; or it has under 1.5 GiB and the
//     successor has a consistent verdict: It deletes the large values of earlier logs, and a minute later, if it still lacks that space,
//     their other data.
package aggregator
