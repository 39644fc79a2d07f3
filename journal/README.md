# Journal

One file for each design decision or bug, with the options, their numbers and the wrong guesses. An entry describes its own time; the [manual](../README.md) describes today's product.

## The audit, confirmations and sessions

- [Aggregator bounds under an adaptive provider](aggregator-bounds.md)
- [An inventory of bounded collections](bounded-collections.md)
- [Availability certificates](availability-certificates.md)
- [The client session: core, confirmation and relay](client-session.md)
- [The Go SDK](client.md)
- [The default confirmation policy](confirmation-policy.md)
- [One deadline for an omission](fixed-deadline.md)
- Bug: [Distant validators delayed an `unverified` verdict, or prevented it](bug-distant-validators-delay-a-verdict.md)
- Bug: [An election counted as a stall of the aggregators](bug-election-counts-as-a-signing-stall.md)
- [What a member does about heads without a checkpoint](member-obligations.md)
- [Relaying the status](relayed-status.md)
- [The age of a status, and checks that fail](status-age.md)
- [Dials to the auditors for attestations, boundaries and statuses](auditor-dials.md)
- [Reports of unconfirmed views](reports.md)
- [Violation notices](violation-notices.md)
- Bug: [A call timed out before it asked a validator](bug-status-turns-outlast-a-call.md)
- Bug: [A read that waited for its report counted as returned](bug-waiting-read-counted-as-returned.md)
- [Reports while the provider withholds everything](report-congestion.md)
- Bug: [A report that preceded its entries cost several times as much](reports-before-the-replay.md)
- Bug: [A faulty member could hold a report until the page was closed](bug-report-behind-a-decoy.md)
- Bug: [A held violation query delayed the report of another view](bug-report-behind-a-violation-query.md)
- Bug: [A simulated victim left before it had sent its receipts](bug-simulated-victim-leaves-early.md)
- [A provider that withholds its checkpoints](withheld-checkpoints.md)
- Bug: [Concurrent reads on a slow link stopped a client](bug-accumulating-views.md)
- Bug: [An aggregator never deleted the data of earlier logs](bug-aggregator-keeps-old-generations.md)
- Bug: [A restart made a stale read count as confirmed](bug-confirmed-after-restart.md)
- Bug: [A conviction for a stale read named no key](bug-conviction-waits-for-a-checkpoint.md)
- Bug: [A conviction without the key comes first](bug-conviction-without-key-comes-first.md)
- Bug: [A restart forgot that an attestation was covered](bug-coverage-lost-at-restart.md)
- Bug: [The default policy returned a revoked key](bug-default-policy.md)
- Bug: [One aggregator set the covering epoch](bug-distant-covering-epoch.md)
- Bug: [On a slow link, one earlier write blocked its key for good](bug-inspection-outlasts-its-call.md)
- Bug: [Silent validators delay a victim's report](bug-late-view-query-repeat.md)
- Bug: [A listed log stopped serving its anchor after a proposal](bug-listing-anchor-behind-a-proposal.md)
- Bug: [A copy of an open Node.js state is refused as damaged](bug-live-state-copy-refused.md)
- Bug: [A stale read ended without evidence](bug-lost-receipts.md)
- Bug: [No attestation reached the lying aggregator](bug-lying-aggregator-not-asked.md)
- Bug: [A short outage at a boundary delays a verdict by an epoch](bug-outage-at-a-boundary.md)
- Bug: [`verify` panicked on a state proof with over 256 siblings](bug-oversized-state-proof.md)
- Bug: [`ProveOperation` called a proof lost while its aggregator was only down](bug-proof-reported-lost-in-outage.md)
- Bug: [A provable conflict or refusal was an unknown outcome](bug-provable-outcome-unknown.md)
- Bug: [`attestation prove` wrote a valid proof and exited 3](bug-prove-exit-code.md)
- Bug: [One publisher could stop all calls by filling the aggregators' disks](bug-publisher-stops-all-calls.md)
- Bug: [A few hundred signed receipts stopped all verdicts](bug-receipt-scan-stops-verdicts.md)
- Bug: [`verify` accepted a read that was dated after its revocation](bug-redated-read-proof.md)
- Bug: [One aggregator could keep a relay on old progress](bug-relay-old-progress.md)
- Bug: [Servers do not serve after a restart if over f aggregators are lost](bug-restart-after-lost-aggregators.md)
- Bug: [A restart of two aggregators lets the provider defer a later cheat's verdict](bug-restart-defers-a-cheated-epoch.md)
- Bug: [One validator hid a retirement](bug-sampled-status.md)
- Bug: [A session outlasted the device's sleep](bug-session-after-sleep.md)
- Bug: [The aggregators' slow replay made an honest provider unverified](bug-slow-replay-blames-provider.md)
- Bug: [A listing could corrupt a store with an unapplied registration](bug-unapplied-registration-in-listing.md)
- Bug: [Unreachable aggregator ports delayed a verdict by an epoch](bug-unreachable-aggregator-ports.md)
- Bug: [Unread tiles held memory beyond the byte limit](bug-unread-tile-requests.md)
- Bug: [One signed view beyond the log stopped all servers without advice](bug-view-beyond-the-log.md)
- Bug: [Withheld confirmations were not reported](bug-withheld-confirmations-unreported.md)
- Bug: [One aggregator excludes every reported read](bug-one-member-excludes-every-read.md)
- Bug: [An outage of the aggregators gives the provider the same time again](bug-outage-defers-a-withheld-log.md)
- Bug: [Overdue reports go on after the omission has ended](bug-overdue-reports-outlive-the-omission.md)
- Bug: [A restart leaves an omitted head without a verdict](bug-restart-forgets-another-branch.md)
- Bug: [A client drops undelivered receipts once it knows of a violation](bug-violation-drops-receipts.md)
- Bug: [`Close` without a deadline could last 20 s](bug-close-lasts-twenty-seconds.md)
- Bug: [A member with a full disk accused an honest provider](bug-full-disk-looks-like-another-branch.md)
- Bug: [One busy answer of a member failed `Close`](bug-one-busy-member-fails-close.md)
- Bug: [The read of `get --proof` was no operation](bug-proof-read-was-no-operation.md)
- Bug: [The reports of one view waited for each other](bug-reports-of-one-view-take-turns.md)
- Bug: [The second member got a report just after its deadline](bug-second-report-arrives-late.md)
- Bug: [Under `require`, a victim that reached no member attested an epoch late](bug-unreachable-victim-attests-late.md)
- Bug: [A mirror missed a withheld policy at aggregators of the previous release](bug-new-mirror-ignores-old-suspensions.md)
- Bug: [Sixteen refused writes made every read of a TypeScript client fail](bug-refused-writes-block-typescript-reads.md)
- Bug: [`status` showed no problem while reset clocks stalled the ledger](bug-status-misses-reset-clocks.md)

## Servers and replication

- [Cosigning in the aggregator](cosigning.md)
- [Leadership](leadership.md)
- [Server recovery](server-recovery.md)
- [Where the server verifies and confirms](server-signing.md)
- [The server signs last](signing-last.md)
- [A state root per entry, or one per several entries](state-root-frequency.md)
- Bug: [A replica signed a head that a restore had abandoned](bug-abandoned-head-signed.md)
- Bug: [Three voters stop if two disagree while the third needs a snapshot](bug-dispute-beside-a-snapshot.md)
- Bug: [A server that had run twice blocked a later election](bug-duplicate-server-process.md)
- Bug: [An empty replica logged that a healthy peer had sent corrupt data](bug-empty-replica-reports-corruption.md)
- Bug: [A read replica that was cut off stayed ready](bug-isolated-read-replica.md)
- Bug: [No replica served while the leader heard no root report](bug-leader-without-root-reports.md)
- Bug: [Two of five voters could sign a root and stop the other three](bug-minority-outvotes-root.md)
- Bug: [One message from a peer could end a server](bug-peer-messages-end-a-server.md)
- Bug: [Restored voters repeated a Raft term](bug-restored-voters-repeat-a-term.md)
- Bug: [A server kept running after a failed write of its Raft log](bug-raft-log-error-does-not-stop-server.md)
- Bug: [A read replica that had applied uncommitted entries recovered for ever](bug-read-replica-applies-uncommitted-entries.md)
- Bug: [A read replica signed a root that only one voter of three had computed](bug-read-replica-counts-its-root.md)
- Bug: [New voters started a second Raft cluster](bug-second-raft-cluster.md)
- Bug: [A TypeScript client never got past several silent servers](bug-silent-servers-starve-a-client.md)
- Bug: [Replicas of two logs formed one Raft group](bug-two-logs-in-one-raft-group.md)
- Bug: [A lagging voter and an empty one both keep recovering](bug-two-recovering-voters.md)
- Bug: [A snapshot was loaded without any check after 5 s](bug-unverified-snapshot.md)
- Bug: [A restore during a slow replay split the log](bug-restore-during-a-slow-replay.md)
- Bug: [A cold start waited for a voter that no longer existed](bug-cold-start-waits-for-a-replaced-voter.md)
- Bug: [One dead server made restored voters unready](bug-dead-peer-makes-restored-voters-unready.md)
- Bug: [A late page of the dead leader could split the log](bug-late-page-splits-the-log.md)
- Bug: [One faulty aggregator kept servers with a bucket from starting](bug-old-view-blocks-a-cold-start.md)
- Bug: [Two voters of an earlier history waited for the third to serve](bug-old-voters-wait-for-a-serving-one.md)
- Bug: [An intact read replica marked its disk as corrupt](bug-replica-of-another-history-is-outvoted.md)
- Bug: [Without aggregators, restarted servers gave their data to nobody](bug-restarted-servers-keep-their-data.md)
- Bug: [Restored voters loaded nothing after two aggregators were rebuilt](bug-restore-needs-a-quorum-of-holders.md)
- [What a restore of the voters cannot do](restore-limits.md)
- Bug: [A voter on a backup of an earlier cluster never served](bug-voter-on-a-backup-of-an-earlier-cluster.md)
- Bug: [Backups whose voters had mostly been replaced never served](bug-backups-of-replaced-voters.md)
- Bug: [A restored session kept its receipts if two members were silent](bug-restored-receipts-behind-silent-members.md)
- Bug: [A disk of an earlier cluster with the configured voters never rejoined](bug-earlier-cluster-with-the-same-voters.md)
- Bug: [A read replica blocked the restore from backups of replaced voters](bug-read-replica-blocks-a-restore.md)
- Bug: [The smaller of two backups started the new cluster](bug-smaller-backup-starts-the-cluster.md)
- Bug: [A restored voter on an abandoned branch made the others delete their current disks](bug-abandoned-branch-deletes-current-disks.md)
- Bug: [Backups that followed the manual did not open](bug-backup-of-a-running-voter.md)

## Load, overload and the network

- [Where the time goes with 108,000 phones](time-budget-connections.md)
- [Convictions and recovery with 108,000 phones, after the second connection fixes](time-budget-priority.md)
- [A victim's report passes the other sessions](view-hints.md)
- [The final check at Woodvale's size](time-budget-final.md)
- Bug: [The client shed the read that a revocation waited for](bug-shed-lookup-fails-a-revocation.md)
- [The order of TLS handshakes, and eviction from a full port](handshake-order.md)
- [The limit of one process on shared connections](shared-connection-limit.md)
- [The aggregators' CPU](aggregator-cpu.md)
- [Aggregators that fall behind](aggregator-overload.md)
- [Hedging, retries and failover in the Go SDK](client-routing.md)
- [The latency and CPU of confirmation](confirmation-cost.md)
- [Admission of connections, and proxies](connection-admission.md)
- [Every client at the aggregators](datagrams.md)
- [CPU of independent sessions](edge-cpu.md)
- [Latency of a read through an edge](edge-latency.md)
- [Edges](edges.md)
- [Fair shares among clients, publishers and value sizes](fair-shares.md)
- [Cheats and faults at full load](full-load-runs.md)
- [Reading many keys](large-reads.md)
- [Admission by queue delay](queue-delay.md)
- [Flash crowds, and outages behind edges](flash-crowd.md)
- [The rest of a session's cost](response-batch.md)
- [What a client may add to an overload](retry-budget.md)
- [One budget for the dials to the provider](provider-dial-budget.md)
- [Recovery from an outage of every node, and from a pause](outage-recovery.md)
- Bug: [A provider could postpone the fallback](bug-provider-postpones-the-fallback.md)
- Bug: [A relayed call waited behind another client's held call](bug-relayed-call-behind-a-held-call.md)
- [Faults and ten times the load on separate machines](separate-machines.md)
- [The server's cores](server-cores.md)
- [Server CPU per operation](server-cpu.md)
- [Choosing the sources of a log](source-selection.md)
- [The aggregators' share of the servers' uplinks](stream-uplink.md)
- [Transport: server CPU per call](transport.md)
- [Woodvale's load on one machine](woodvale-tuning.md)
- Bug: [Clients overload the other nodes while the aggregators confirm nothing](bug-aggregator-outage-load.md)
- Bug: [Direct attestations kept the aggregators overloaded after a stall](bug-direct-attestations-after-a-stall.md)
- Bug: [Status checks prolonged an outage of the servers](bug-status-checks-in-an-outage.md)
- Bug: [One slow handshake hid a conviction or a retirement](bug-deferred-status-check.md)
- Bug: [Announced trailers multiplied the memory of unread HTTP/2 responses](bug-announced-trailers.md)
- Bug: [Slow anonymous downloads made an honest provider `unverified`](bug-anonymous-bytes-use-reserve.md)
- Bug: [Closed HTTP/2 connections held their streams for the idle timeout](bug-closed-connections-hold-streams.md)
- Bug: [A write that retries its confirmation blocks its key](bug-confirmation-retry-blocks-key.md)
- Bug: [A burst of writes on slow aggregator links stopped the audit](bug-congested-aggregator-links.md)
- Bug: [Clients' connections kept the nodes overloaded after a stall](bug-connections-after-a-stall.md)
- Bug: [After a change of network, call after call timed out](bug-dead-idle-connections.md)
- Bug: [An edge far from the servers failed large reads](bug-distant-edge-fails-large-reads.md)
- Bug: [An edge cached the hashes of the previous log](bug-edge-caches-previous-log.md)
- Bug: [Anonymous page requests through an edge starved the aggregators](bug-edge-page-slots.md)
- Bug: [A broken stream reported an overload](bug-failed-stream-reports-overload.md)
- Bug: [Handshakes of clients without UDP sustain an overload (open)](bug-handshakes-without-udp.md)
- Bug: [A large read timed out on a link that was fast enough](bug-hedged-slow-download.md)
- Bug: [One server's maintenance page locked clients out](bug-maintenance-page.md)
- Bug: [The backlog of a burst does not drain on a nearly full uplink](bug-nearly-full-uplink.md)
- Bug: [A read failed with "no leader" on two busy cores](bug-no-leader-on-busy-cores.md)
- Bug: [Padded transactions could keep direct attestations out of blocks](bug-padded-commitments.md)
- Bug: [Padded write receipts kept a stale read from convicting](bug-padded-receipts.md)
- Bug: [A provider can prolong a call that has no deadline](bug-padded-response-timeout.md)
- Bug: [Each unconfirmed read uploaded the earlier receipts again](bug-receipts-uploaded-again.md)
- Bug: [Repeated uploads kept a Go put from ending](bug-repeated-uploads-prolong-put.md)
- Bug: [A session kept a second connection to its server](bug-second-connection-stays-open.md)
- Bug: [A silent first nameserver failed the Go SDK's calls](bug-silent-first-nameserver.md)
- Bug: [Slow aggregator links made an honest provider unverified](bug-slow-aggregator-links.md)
- Bug: [TypeScript never delivered a large write on a slow uplink](bug-slow-upload-never-completes.md)
- Bug: [An empty replica never caught up on a link below 420 KB/s](bug-snapshot-on-a-slow-link.md)
- Bug: [Slow receipt uploads left an acknowledged attestation uncovered](bug-stalled-uploads-void-acknowledgments.md)
- Bug: [Announced and stalled bodies excluded other requests](bug-stalled-uploads.md)
- Bug: [A public authority's certificate stood in for an aggregator's key](bug-transport-trust.md)
- Bug: [Recovery from a stall takes several times its length](bug-stall-causes-a-storm-of-dials.md)
- Bug: [A client never reaches a working node](bug-client-never-reaches-a-working-node.md)
- Bug: [Node.js rejected an honest response after a stall](bug-truncated-download-rejected.md)
- Bug: [`verdicts` failed on a 1 Mbit/s link](bug-verdicts-on-slow-link.md)
- Bug: [A withheld log overloads clients and aggregators (open)](bug-withheld-log-overload.md)
- Bug: [Behind an edge, a bucket outage failed small reads](bug-bucket-outage-fails-small-reads.md)
- Bug: [With distant aggregators, a forced deletion failed every held call](bug-distant-members-failed-every-call.md)
- Bug: [One auditor's slow, large answer holds a call](bug-slow-large-answer-holds-a-call.md)
- [Where the time goes at Woodvale's full size](time-budget.md)
- Bug: [Two lost ClientHellos silenced a victim for 10 to 30 s](bug-lost-hints-silence-a-victim.md)
- Bug: [A slow aggregator sends every session to a quorum of validators](bug-overloaded-relay-reports-an-outage.md)
- Bug: [A read under `wait` can time out while its status check waits for paused nodes](bug-read-outlasted-by-its-status-check.md)

## The ledger

- [Clock steps](clock-steps.md)
- [Contract races](contract-races.md)
- [Finality](finality.md)
- [Validators under a flood of submissions](ledger-overload.md)
- Bug: [In `depth` mode a partition flipped final verdicts](bug-depth-mode-partition.md)
- Bug: [A full direct lane kept a victim's view from the audit](bug-direct-lane-flood.md)
- Bug: [The history checker called a final write saved too early](bug-early-save-after-a-clock-step.md)
- Bug: [Records show late times after a clock step](bug-late-record-times.md)
- Bug: [An `overdue` suspension lasted for a whole ledger outage](bug-overdue-outlasts-ledger-outage.md)
- Bug: [Servers that reached too few validators made an honest provider `unverified`](bug-servers-partitioned-from-ledger.md)
- Bug: [Restarts with intact disks stopped all servers in a ledger outage](bug-site-restart-in-ledger-outage.md)
- Bug: [A node that started during a ledger outage did not know its log](bug-start-during-ledger-outage.md)
- Bug: [Restarted aggregators and voters did not serve during a ledger outage](bug-voters-stop-in-ledger-outage.md)
- Bug: [Accepted ledger parameters make an honest provider unverified](bug-short-deadline-accuses-honest-provider.md)
- Bug: [A validator understates its lag after a clock step or a pause](bug-status-lag-after-a-clock-step.md)

## Values and storage

- [The start of an aggregator with 10 million keys](start-time.md)
- [Values at the aggregators](aggregator-values.md)
- [Bounding the log's hashes on disk](archived-log-hashes.md)
- [Storage of the log and the state trie](directory-storage.md)
- [The cost of an epoch as the history grows](history-cost.md)
- [Large values outside the ordered path](large-values.md)
- [Object storage](object-storage.md)
- [Restored voters load the log from the aggregators](restored-voters.md)
- [Retention and the start of a new node](retention.md)
- [A cosignature covers values](values-with-entries.md)
- Bug: [An aggregator claimed values that its disk had lost](bug-aggregator-claims-lost-values.md)
- Bug: [The provider or a publisher could fill every aggregator's disk](bug-aggregator-disk-fills.md)
- Bug: [Calls ignored their deadline while the store blocked](bug-blocked-store.md)
- Bug: [With a slow bucket, lagging aggregators never caught up](bug-bucket-latency-stops-audit.md)
- Bug: [A bucket outage failed reads that needed no bucket](bug-bucket-outage-blocks-local-reads.md)
- Bug: [A bucket outage made an honest provider `unverified`](bug-bucket-outage-stops-audit.md)
- Bug: [Confirmed values were lost with the provider](bug-confirmed-values-lost.md)
- Bug: [An aggregator that had read a corrupt object never repaired it](bug-corrupt-object-not-repaired.md)
- Bug: [A damaged state.db dropped a write or accused the server](bug-damaged-client-state.md)
- Bug: [A damaged frame header dropped synced commits silently](bug-damaged-frame-header.md)
- Bug: [A disk error during a start caused a panic, a usage error or no exit](bug-disk-error-during-a-start.md)
- Bug: [Large writes were refused while a replica was empty](bug-expired-pin.md)
- Bug: [A restart after a failed sync took unwritten data as durable](bug-failed-sync.md)
- Bug: [A replica with a full disk repeated its snapshot for ever](bug-full-disk-during-snapshot.md)
- Bug: [A start on a full disk panicked](bug-full-disk-panic.md)
- Bug: [History before a pruned range was not copied](bug-history-before-a-gap.md)
- Bug: [Voters deleted their history because a peer had a shorter retention](bug-history-lost-to-shorter-retention.md)
- Bug: [One lost value stopped the whole directory](bug-lost-value-stops-cosigning.md)
- Bug: [A majority of old or empty disks signed a second log](bug-majority-of-lost-disks.md)
- Bug: [A failed sync of the manifest hung a replica](bug-manifest-sync-hang.md)
- Bug: [A missed large value blocked a returning voter](bug-missed-value-blocks-a-voter.md)
- Bug: [A missing value blocked snapshots](bug-missing-value-blocks-snapshots.md)
- Bug: [Outdated voters deleted the end of a newer disk's log](bug-newer-disk-after-crash.md)
- Bug: [A newer disk did not restore service](bug-newer-disk-not-accepted.md)
- Bug: [A server with an old disk waited for ever for a lost value](bug-old-disk-waits-for-lost-value.md)
- Bug: [Two ingests could share one file](bug-overlapping-ingests.md)
- Bug: [Refused and superseded large values stayed on every replica](bug-pinned-values-outlive-retention.md)
- Bug: [A quiet log keeps a deleted value on disk](bug-quiet-log-keeps-deleted-values.md)
- Bug: [A value that no source had delayed the repair of the others](bug-repair-starved-by-an-unavailable-value.md)
- Bug: [An aggregator that restarted during an outage of its bucket did not count for `saved`](bug-restart-in-bucket-outage.md)
- Bug: [Restored voters repeat a Raft term](bug-restore-repeats-a-term.md)
- Bug: [A slow apply could make a voter replace its store](bug-slow-apply-replaces-store.md)
- Bug: [A slow copy of a large value outlives its pin](bug-slow-copy-outlives-its-pin.md)
- Bug: [One paused peer cost a recovering voter 5 s for each large value](bug-slow-value-fetch.md)
- Bug: [One Android process could open a state directory twice](bug-state-directory-opened-twice.md)
- Bug: [A Node.js store could not be reopened after `close` on a slow disk](bug-store-reopened-while-closing.md)
- Bug: [A store without its manifest marker was replaced by an almost empty one](bug-store-without-manifest-marker.md)
- Bug: [Anonymous callers held memory that no limit counted](bug-uncounted-memory.md)
- Bug: [Requests for an unlisted AWS region went to `us-east-1`](bug-unlisted-aws-region.md)
- Bug: [A validator with a full disk hung and stayed ready](bug-validator-full-disk.md)
- Bug: [Archived entries could not be read once their hashes were archived](bug-archived-entries-are-unreadable.md)
- Bug: [Anonymous attestations could fill the aggregators' disks](bug-attestations-fill-disks.md)
- Bug: [Early pruning filled the aggregators' disks, and they could not restart](bug-early-pruning-fills-disks.md)
- Bug: [Full disks delayed a cheated epoch's verdict to 3 epochs](bug-full-disks-delay-a-cheated-epoch.md)
- Bug: [`history` called retained versions pruned](bug-history-omits-retained-versions.md)
- Bug: [The loss of the servers' bucket locked returning clients out](bug-lost-bucket-loses-log-hashes.md)
- Bug: [An old checkpoint made every aggregator with a bucket exit](bug-old-checkpoint-stops-aggregators.md)
- Bug: [A new aggregator copied old log hashes too slowly](bug-old-hashes-are-copied-too-slowly.md)
- Bug: [Rebuilt aggregators lacked the saved state, so no export could be made](bug-rebuilt-aggregators-lack-the-saved-state.md)
- Bug: [A restart of two aggregators stopped `saved` and verdicts for a time in proportion to the directory](bug-restart-stops-saved-and-verdicts.md)
- Bug: [Aggregators that restarted with silent buckets stopped `saved` for 40 s](bug-silent-bucket-delays-saved.md)
- [Freeing space within the reserve](freeing-space.md)
- [Every lookup of a log hash has five results](lookups-of-log-hashes.md)
- Bug: [One damaged object under `hashes/` locked out returning clients](bug-corrupt-hash-object.md)
- Bug: [A restarted aggregator was ready without a saved value](bug-ready-while-a-saved-value-is-lost.md)
- Bug: [The servers' bucket kept every replaced or deleted large value](bug-servers-bucket-keeps-deleted-values.md)

## Writes and the outbox

- [Ledger write unavailability](ledger-write-unavailability.md)
- [The outbox as events and effects](outbox-core.md)
- [Pipelined writes](pipelined-writes.md)
- [Pipelining a session's calls](pipelining.md)
- [The cost of a write on one node](write-ceiling.md)
- [The order of a client's writes](write-order.md)
- [The outcome of a write](write-outcomes.md)
- [The pipeline at ten times the load](write-pipeline.md)
- Bug: [A restored state cancels a write that is saved](bug-backup-cancels-saved-write.md)
- Bug: [A backup from during a call reported an applied write as failed](bug-backup-during-call.md)
- Bug: [A restored store reported an applied write as failed](bug-backup-fails-write-that-moved-up.md)
- Bug: [A cached version made a write end superseded](bug-cached-version-drops-write.md)
- Bug: [Canceled HTTP/2 requests held memory outside the limit](bug-canceled-requests-hold-trailers.md)
- Bug: [The Go client delivered a write after its cancellation](bug-canceled-write-is-still-sent.md)
- Bug: [TypeScript signed a canceled write again](bug-canceled-write-signed-again.md)
- Bug: [A cancellation signed a copy of an unconfirmed value](bug-cancellation-copies-unconfirmed-value.md)
- Bug: [A cancellation reported the opposite of what happened](bug-cancellation-outcome.md)
- Bug: [ContinueAfterViolation believed an unconfirmed conflict](bug-continue-trusts-conflict.md)
- Bug: [A resent chained write was not recognized without a confirmation](bug-resent-chained-write.md)
- Bug: [A publisher of one key was held at an eighth of its share](bug-hot-key-share.md)
- Bug: [Two calls of a new online key applied in the other order](bug-online-key-call-order.md)
- Bug: [A burst of TypeScript puts made each of them slow](bug-typescript-put-burst.md)
- Bug: [Slow downloads blocked every large read](slow-downloads.md)
- Bug: [Writes of a hot key time out on a slow cluster](bug-hot-key-writes-time-out.md)
- Bug: [The writes of a busy key kept failing after an overload](bug-key-backlog-never-ends.md)
- Bug: [Later commands never delivered a large pending write](bug-large-pending-write.md)
- Bug: [One large put stopped all reads on slow links between the servers](bug-large-put-on-slow-peer-links.md)
- Bug: [A large TypeScript put stayed on a dead HTTP/1.1 connection](bug-large-put-stays-on-dead-connection.md)
- Bug: [A large Node.js put fails if every server has a dead idle connection](bug-large-put-with-dead-connections-to-all-servers.md)
- Bug: [The saved state could not be listed once the log was no longer saved](bug-listing-beyond-saved-head.md)
- Bug: [A lost write undoes a deletion that was first signed for the old log](bug-lost-write-undoes-rebound-deletion.md)
- Bug: [Outdated voters refuse a newer disk whose store ends before the saved log](bug-newer-disk-with-unapplied-saved-entries.md)
- Bug: [Stopping a put could drop the deletion behind it](bug-outbox-drops-deletions-behind-stopped-puts.md)
- Bug: [Covered writes filled a returning publisher's outbox](bug-outbox-full-after-return.md)
- Bug: [An outbox registers a publisher that the owner could not revoke](bug-outbox-registers-lost-publisher.md)
- Bug: [TypeScript never sent a closed tab's or an aborted call's write](bug-pending-write-not-resent.md)
- Bug: [A stall of the servers could deadlock a Go client](bug-pipelined-progress-deadlock.md)
- Bug: [An earlier put took effect after the same client's deletion](bug-put-overtakes-deletion.md)
- Bug: [A queued deletion failed although nobody else wrote the key](bug-queued-deletion-fails.md)
- Bug: [One anonymous request crashed an aggregator](bug-receipt-of-version-zero.md)
- Bug: [A put that was refused on low disks blocked the deletion of its key](bug-refused-put-blocks-deletion.md)
- Bug: [A reopened TypeScript client could not decide its writes of a busy key](bug-reopened-client-cannot-decide-writes.md)
- Bug: [The policy require returned an unconfirmed write](bug-require-returns-unconfirmed-write.md)
- Bug: [After a migration, the wait for `saved` ended 5 s into a ledger outage](bug-saved-wait-ends-in-ledger-outage.md)
- Bug: [Another client's saved write was reported as not confirmed](bug-saved-write-not-confirmed.md)
- Bug: [With honest nodes, a saved write was reported as failed](bug-saved-write-reported-failed.md)
- Bug: [A saved write had an unknown outcome](bug-saved-write-unknown.md)
- Bug: [WaitForWrite and AddPublisher succeeded without a write](bug-success-without-a-write.md)
- Bug: [The leader ignored the resends of a submission that it had dropped](bug-suppressed-resends.md)
- Bug: [Puts of unchanged values filled the aggregators' low disks](bug-unchanged-puts-fill-low-disks.md)
- Bug: [An unconfirmed response made a saved write fail](bug-unconfirmed-conflict.md)
- Bug: [A client accepted a key whose revocation it had read](bug-version-rollback.md)
- Bug: [A withdrawn write can apply](bug-withdrawn-write-applies.md)
- Bug: [Three kinds of write stayed pending without end](bug-writes-that-stayed-pending.md)
- Bug: [A write starved beside a faster writer of its key](bug-write-starves-beside-faster-writer.md)
- Bug: [On a full disk, a pending write was dropped and a failed one applied](bug-write-state-on-full-disk.md)
- Bug: [Overlapping writes of one key blocked, withdrew or overwrote others](bug-writes-share-a-request.md)
- Bug: [`Close` did not end running calls](bug-close-leaves-calls-running.md)
- Bug: [A conditional write got a conflict while the key had the expected version](bug-conflict-at-the-expected-version.md)
- Bug: [Five documented guards were missing](bug-missing-input-guards.md)
- Bug: [The contract took a server key of small order](bug-contract-takes-a-server-key-of-small-order.md)
- Bug: [A relay with old progress records holds a saved write](bug-old-progress-holds-a-saved-write.md)
- Bug: [Concurrent puts collapsed on the client's commit mutex](bug-puts-collapse-on-the-commit-mutex.md)
- Bug: [The time in `ssh-agent` counted as a failure of the service](bug-signer-time-counts-as-outage.md)
- Bug: [Two clients that put and deleted one key stalled it for 4 s at a time](bug-two-writers-stall-one-key.md)
- Bug: [The first batch of an online key applied out of order](bug-online-key-reorders-a-batch.md)
- Bug: [A deletion took another client's unconfirmed put for its own](bug-unconfirmed-put-taken-for-own.md)
- Bug: [Commands said that `pending cancel` stops a forced deletion](bug-advice-to-cancel-a-forced-deletion.md)
- Bug: [A provider stopped `delete --file` after 4,096 keys](bug-bulk-deletion-stopped-at-its-window.md)
- Bug: [A conditional deletion behind its client's refused put was not forced](bug-conditional-deletion-behind-a-refused-put.md)
- Bug: [Under `background`, a distant client lost every attempt to delete a contended key](bug-distant-deletion-under-background.md)
- Bug: [A deletion was forced over a put that had been confirmed 8 s before](bug-old-answer-lets-a-copy-out.md)
- Bug: [A silent member slowed the forcing, and with the provider's help prevented it](bug-silent-member-prevents-forcing.md)
- Bug: [Another tab's receipt ended a call that was waiting for its confirmation](bug-tab-interrupts-a-confirmation.md)
- Bug: [Two writes without an outcome in 100,000 seeds](bug-writes-without-an-outcome-in-100000-seeds.md)
- Bug: [A deletion that had applied kept the next one from being forced](bug-applied-deletion-blocks-forcing.md)
- Bug: [A restored backup reported an applied write as `failed`](bug-backup-misses-a-move-behind-a-lost-receipt.md)
- Bug: [A conditional write inspected its key until its timeout](bug-conditional-write-loops-in-a-successor.md)
- Bug: [A provider's false claim of pruning ended a deletion](bug-false-pruning-ends-a-deletion.md)
- Bug: [A conditional deletion removed another client's later writes](bug-released-deletion-loses-its-condition.md)
- Bug: [A write that another tab had loaded ended `superseded`](bug-shared-load-supersedes-a-write.md)

## The TypeScript SDK

- [The size of the TypeScript bundle](typescript-bundle.md)
- [Confirmation, tabs and connections in the TypeScript SDK](typescript-confirmation.md)
- [The TypeScript outbox as a port of the Go core](typescript-outbox.md)
- [TypeScript SDK](typescript-sdk.md)
- Bug: [Chromium could not read a stored value over 64 KiB](bug-chromium-large-stored-value.md)
- Bug: [A distant TypeScript client loses every attempt to delete a contended key](bug-distant-typescript-deletion-times-out.md)
- Bug: [A decided epoch of an old log was called undecided](bug-evicted-log-called-undecided.md)
- Bug: [Clearing a site's data during a call hung the tab's client](bug-hang-after-eviction.md)
- Bug: [An anonymous client could raise the limit of HTTP/2 requests](bug-http2-limit-rises-after-evictions.md)
- Bug: [After one failed write, the Node.js store lost the later ones](bug-leveldb-loses-later-writes.md)
- Bug: [A large timeout of package mobile expired at once](bug-mobile-timeout-overflow.md)
- Bug: [Another tab kept sending a withdrawn write](bug-other-tab-sends-withdrawn-write.md)
- Bug: [An eviction while no page was open lost unsaved writes silently](bug-silent-eviction.md)
- Bug: [A sole writer's deletion failed against its own earlier write](bug-tab-conflicts-with-itself.md)
- Bug: [One tab's large read starved while another tab polled](bug-tab-starves-on-store.md)
- Bug: [Tabs of two releases overwrote each other's state, and eviction was silent](bug-tabs-of-two-releases.md)
- Bug: [TypeScript's waitForWrite succeeded for an argument that is no status](bug-typescript-wait-for-no-status.md)
- Bug: [Firefox at its quota stores a put without its value](bug-firefox-commits-part-of-an-update.md)
- Bug: [TypeScript reports a put as pending on a full disk, and drops it](bug-full-disk-drops-pending-write.md)
- Bug: [Node.js reads fail on a slow link with unusable IPv6](bug-node-fails-on-slow-dual-stack-link.md)
- Bug: [A second tab hides the eviction of a pending write](bug-second-tab-hides-eviction.md)
- Bug: [A second tab fails a waiting put with a conflict](bug-tab-fails-waiting-put.md)
- Bug: [Arguments of the wrong type have no error code in TypeScript](bug-typescript-argument-types.md)
- Bug: [No put of a large burst succeeds in TypeScript](bug-typescript-burst-of-puts.md)
- Bug: [TypeScript forgets a conviction that only background work has seen](bug-typescript-forgets-conviction.md)
- Bug: [A write that was returned as confirmed is superseded after a migration](bug-typescript-forgets-late-confirmation.md)
- Bug: [A canceled write stays pending if two keys need a search](bug-typescript-search-is-not-woken.md)
- Bug: [One invalid signature blocks a key in TypeScript](bug-typescript-stores-invalid-signature.md)
- [Forced deletions in the TypeScript outbox](typescript-forced-deletions.md)

## Monitoring and operation

- [The dashboard finds the records of earlier logs](dashboard-earlier-logs.md)
- [Following the deployment guide](deployment.md)
- [One diagnosis](diagnosis.md)
- Bug: [A node hung while its standard error was not read](bug-blocked-standard-error.md)
- Bug: [The dashboard's period of exposure omitted proven stale reads](bug-dashboard-exposure-period.md)
- Bug: [The dashboard never retried a record](bug-dashboard-record-not-retried.md)
- Bug: [The dashboard showed what it did not know](bug-dashboard-shows-unknown-data.md)
- Bug: [A distant client never got the status of a replaced write](bug-distant-write-status-times-out.md)
- Bug: [An edge stayed ready while every read failed](bug-edge-ready-without-a-leader.md)
- Bug: [An empty aggregator of a convicted log was ready](bug-empty-aggregator-ready-on-convicted-log.md)
- Bug: [A storage error could end a process without a message](bug-fatal-error-without-message.md)
- Bug: [A node with a frozen disk stays ready](bug-frozen-disk-stays-ready.md)
- Bug: [A call with another ledger's genesis file times out without naming it](bug-key-mismatch-not-named.md)
- Bug: [With an unreachable bucket, a server was ready without a large value](bug-ready-during-bucket-outage.md)
- Bug: [`/readyz` was 200 on a failing disk, and on a mirror with a damaged value](bug-ready-on-a-failing-disk.md)
- Bug: [A server with a missing or damaged large value stayed ready](bug-server-ready-without-values.md)
- Bug: [A validator that had stopped following the ledger was ready](bug-stalled-validator-is-ready.md)
- Bug: [A relay could hold a status across a device's sleep](bug-status-held-across-a-sleep.md)
- Bug: [`status KEY` hid a conviction and sent writes to the convicted provider](bug-status-ignores-conviction.md)
- Bug: [`status` reported nothing after a bucket had lost values](bug-status-misses-lost-values.md)
- Bug: [`status` showed no problem after every copy of some log hashes was lost](bug-status-misses-lost-log-hashes.md)
- Bug: [`status` showed no problem while nothing was saved](bug-status-misses-stalled-saving.md)
- Bug: [`status` reported no problem while a node was not ready](bug-status-misses-unready-nodes.md)
- Bug: [`status KEY` printed unconfirmed results by default](bug-status-weakens-default-policy.md)
- Bug: [A receipt from `status` was never audited](bug-unaudited-status-receipt.md)
- Bug: [Three reports omitted their cause](bug-commands-hide-causes.md)
- Bug: [The dashboard opened another record than the one that was asked for](bug-dashboard-opens-another-record.md)
- Bug: [`get --proof` blamed the verdict for a read that never happened](bug-proof-hides-a-failed-read.md)
- Bug: [Nodes that waited for their log answered no probe](bug-waiting-nodes-answer-no-probe.md)
- Bug: [The limit on a YAML file bounded neither memory nor time](bug-yaml-limit-bounds-nothing.md)
- Bug: [`status` cut off the remedy after a loss of all disks](bug-status-cuts-off-a-remedy.md)

## Handovers of aggregators

- [Only the ledger replaces aggregators](ledger-handover.md)
- Bug: [An aggregator that missed the takeover prevented a correction](bug-absent-member-prevents-aborts.md)
- Bug: [A replaced aggregator committed to a list that it had aborted](bug-commit-after-lost-abort.md)
- Bug: [A list whose new aggregators lost the validators could not be corrected](bug-commit-to-aggregators-without-validators.md)
- Bug: [A wrong list of aggregators stopped the audit for good](bug-configure-accepts-wrong-role.md)
- Bug: [`configure` refused the previous list as a correction](bug-correction-refuses-previous-list.md)
- Bug: [A demoted group refused the values that its successors lacked](bug-demoted-group-refuses-values.md)
- Bug: [A new configuration fails calls on a healthy cluster](bug-handover-fails-confirmed-calls.md)
- Bug: [A handover without finality made an honest provider unverified](bug-handover-false-alarm.md)
- Bug: [The handover workload checked no client](bug-handover-probe.md)
- Bug: [A list with a lost and an unstarted aggregator could not be corrected](bug-lost-member-counts-as-started.md)
- Bug: [New aggregators could never load a pruned log](bug-new-aggregators-cannot-load-pruned-log.md)
- Bug: [No operation had a proof after its aggregators were replaced](bug-no-proof-after-replacement.md)
- Bug: [A late handover made an honest provider `unverified`](bug-overdue-after-a-late-handover.md)
- Bug: [A withheld log delayed verdicts after a handover](bug-overflow-blocks-a-handover-verdict.md)
- Bug: [A promoted group saved writes without their values](bug-promoted-group-saves-without-values.md)
- Bug: [A replaced aggregator could make the wait for `saved` endless](bug-replaced-aggregator-blocks-saved-wait.md)
- Bug: [Replaced aggregators' keys confirmed a revoked key](bug-replaced-aggregators.md)
- Bug: [Replacing disks one at a time let a correction skip a confirmed write](bug-replaced-disks-erase-commits.md)
- Bug: [Voters restored during a handover asked only one group](bug-restore-during-a-handover.md)
- Bug: [A second replacement omits the middle group from the handover](bug-second-handover-omits-a-group.md)
- Bug: [A start report counts peers that have failed since](bug-start-counts-failed-peers.md)
- Bug: [In a ledger outage, `status` blamed replaced nodes](bug-status-blames-replaced-nodes.md)
- Bug: [New aggregators served nothing if finality paused before their takeover](bug-takeover-needs-finality.md)
- Bug: [A voter's failure during the replacement of another stopped the cluster](bug-voter-failure-during-replacement.md)
- Bug: [With the provider gone, a group that became group 0 never started](bug-promoted-group-lacks-a-saved-value.md)

## Revocation and the owner's keys

- [Forced deletions](forced-deletions.md)
- [A deletion applies once, in one of its two forms](forced-deletion-applies-once.md)
- [A cosignature states a minimum read size](minimum-read-size.md)
- [Reads without the provider](member-reads.md)
- [Owner policies](owner-policies.md)
- [Enforcing the ledger's owner policy](enforced-owner-policies.md)
- Bug: [An owner policy suspended an honest provider](bug-policy-suspends-honest-provider.md)
- Bug: [A successor log hid a revoked key and a missing one](bug-successor-hides-key-history.md)
- Bug: [A follower could answer a read that preceded a forced deletion](bug-follower-answered-a-read-before-a-forced-deletion.md)
- Bug: [Gaps in forced deletions and the minimum read size](bug-forced-deletion-gaps.md)
- Bug: [Forcing turned a short stall into a failed bulk deletion](bug-forcing-amplified-a-stall.md)
- Bug: [One timeout ended a bulk deletion](bug-one-timeout-ended-a-bulk-deletion.md)
- Bug: [`--delete-records` could use a listing from before the revocation](bug-listing-before-a-saved-revocation.md)
- Bug: [An old ledger state let a replaced owner key retire aggregators](bug-old-ledger-state-revives-a-replaced-key.md)
- Bug: [A revoked publisher's cancellation never had an outcome](bug-revoked-publisher-cannot-cancel.md)
- Bug: [A running put undid its client's later forced deletion](bug-running-put-undoes-forced-deletion.md)
- Bug: [A publisher's pending write blocked the owner's deletion](bug-unsigned-write-blocks-owner.md)
- Bug: [An aggregator's bucket kept every replaced or deleted large value](bug-buckets-keep-deleted-values.md)
- Bug: [Canceling a running deletion made the client force it](bug-canceled-deletion-is-forced.md)
- Bug: [Revoking a publisher brought back the key that it had deleted](bug-change-of-authority-voided-a-deletion.md)
- Bug: [A deletion failed with `ErrClosed`, and applied](bug-closed-deletion-applies.md)
- Bug: [A provider could refuse a conditional deletion](bug-conditional-deletion-is-not-forced.md)
- Bug: [After a crash, a cancellation succeeded for a deletion that then applied](bug-crash-forgets-forced-copy.md)
- Bug: [A provider switches the fallback off by refusing](bug-fallback-ignores-refusals.md)
- Bug: [A fallback read of many keys times out, or never ends](bug-fallback-read-of-many-keys.md)
- Bug: [Fallback reads of a frequently written key time out](bug-fallback-starves-on-hot-key.md)
- Bug: [A client's put was removed by its own earlier deletion](bug-forced-deletion-removes-later-put.md)
- Bug: [One aggregator's forged revocation failed a publisher's reads for good](bug-forged-deletion-failed-member-reads.md)
- Bug: [`delete --file` deleted another key than the listed one](bug-key-list-changes-keys.md)
- Bug: [A deletion behind a canceled put applied twice](bug-moved-deletion-applies-twice.md)
- Bug: [A running client never forced a deletion whose call had ended](bug-pending-deletion-is-never-forced.md)
- Bug: [A commented-out publisher was registered](bug-publisher-list-registers-a-comment.md)
- Bug: [A convicted log served a put from after its publisher's revocation](bug-put-before-a-revocation-of-a-convicted-log.md)
- Bug: [A mirror's offline export had the puts behind a withheld revocation](bug-mirror-export-behind-a-withheld-revocation.md)
- Bug: [Rebuilt aggregators forgot that a convicted log had applied a revocation late](bug-rebuilt-members-forget-a-late-revocation.md)
- Bug: [A revocation reported success and left the restored records of the stolen key](bug-revocation-after-a-restore.md)
- Bug: [After two members were rebuilt, a migration kept a thief's puts](bug-rebuilt-members-forgot-a-withheld-size.md)
- Bug: [One refused read stopped `revoke --delete-records`](bug-refused-read-stops-record-deletion.md)
- Bug: [The roots' approvals of a replaced proposal stayed valid](bug-replaced-proposal-replayed.md)
- Bug: [Restored voters waited for values that every aggregator had deleted](bug-restore-needs-deleted-values.md)
- Bug: [After a rotation, `revoke --delete-records` deleted the new key's records](bug-revocation-after-a-rotation.md)
- Bug: [One failure of the signer ended the forcing](bug-signer-failure-stops-forcing.md)
- Bug: [`status KEY --version N` called a skipped version `saved`](bug-skipped-version-called-saved.md)
- Bug: [A value proof showed a replaced owner key's write](bug-value-proof-of-an-unsaved-write.md)
- [Members hold a backlog of forced deletions](deletion-backlog.md)
- [Forced deletions in the outbox](forced-deletions-in-the-outbox.md)
- [A provider that applies a revocation or a policy late](late-changes-of-authority.md)
- Bug: [Short runs never forced a stored deletion](bug-short-runs-force-no-deletion.md)
- Bug: [A stored deletion searched every later version of its key](bug-stored-deletion-searches-every-version.md)
- Bug: [A mirror's export had the later writes of a replaced owner key](bug-another-suspension-hides-a-withheld-policy.md)
- Bug: [A provider could prevent the first owner policy](bug-first-policy-needed-the-provider.md)

## Migration and upgrades

- [Changes of stored formats up to version 0.4.0](stored-format-changes.md)
- [Changing the contract's rules](contract-upgrade.md)
- [Entry format 2](entry-format-2.md)
- [Migration, the mirror, import and export](migration.md)
- [Servers, aggregators and edges run one release](one-release-per-cluster.md)
- [Protocol formats](protocol-formats.md)
- [A release day on one machine](release-day.md)
- [A million independent clients](million-clients.md)
- [A retry time woke every unsent call](bug-retry-time-wakes-every-call.md)
- [Figures of the second and third releases](third-release-figures.md)
- Bug: [A batch under require returned a write as unconfirmed](bug-batch-unconfirmed-after-migration.md)
- Bug: [A refused call never learned of a later successor](bug-call-misses-a-later-successor.md)
- Bug: [A confirmed write ends `superseded` if a cancellation overlaps a key rotation](bug-canceled-write-superseded-after-rotation.md)
- Bug: [The first release ran on a half-converted store](bug-half-converted-store.md)
- Bug: [A write that a migration lost could undo the successor's state](bug-lost-write-replayed-on-successor.md)
- Bug: [After a correction, `migrate` needed the group that never started](bug-migrate-needs-corrected-group.md)
- Bug: [During a handover, `migrate` dropped a confirmed deletion](bug-migration-during-handover.md)
- Bug: [A migration did not free a full aggregator's disk](bug-migration-frees-no-disk.md)
- Bug: [A killed `migrate` resumed without some of the successor's files](bug-migration-interrupted-files.md)
- Bug: [`migrate` took a proxy's error page for a missing value](bug-migration-proxy-errors.md)
- Bug: [`migrate` retired the log before it found aggregators of the first release](bug-migration-retires-before-aggregator-upgrade.md)
- Bug: [A second migration accepted the signing key that the first rotated out](bug-migration-reused-key.md)
- Bug: [A download of over 10 minutes could not be recovered](bug-migration-slow-listing.md)
- Bug: [A provider made `migrate` discard a confirmed revocation](bug-migration-split-heads.md)
- Bug: [A migration from the latest listing kept a thief's writes](bug-migration-from-the-latest-listing.md)
- Bug: [`migrate` called saved values missing when servers were slow or silent](bug-migration-timeouts.md)
- Bug: [`migrate` failed after the retirement if the aggregators' disks had been replaced](bug-migration-unretained-entries.md)
- Bug: [An attested read had no proof after a key rotation](bug-no-proof-after-rotation.md)
- Bug: [A later write decided its predecessors wrongly after a migration](bug-predecessor-receipt-after-migration.md)
- Bug: [A Go put ended before its deadline during a migration](bug-put-ends-early-during-migration.md)
- Bug: [A lagging voter diverged when all servers were upgraded together](bug-quota-after-joint-upgrade.md)
- Bug: [A write above the quota forked the log during an upgrade](bug-quota-during-upgrade.md)
- Bug: [A voter of an earlier release refuses a snapshot with batches](bug-released-voter-refuses-snapshot.md)
- Bug: [The documented replacement of a node failed after a migration](bug-replacement-after-migration.md)
- Bug: [A retired log was unverified although its servers ran](bug-retired-log-unverified.md)
- Bug: [A key rotation on a slow link dropped receipted writes](bug-rotation-receipted-writes.md)
- Bug: [A key rotation left attested epochs without a verdict](bug-rotation-undecided-epochs.md)
- Bug: [A write that was saved while its client was offline ended superseded](bug-saved-write-superseded-after-rotation.md)
- Bug: [Saved writes blocked their key on a successor log](bug-saved-writes-on-successor.md)
- Bug: [A refused second openClient released the directory's lock](bug-state-lock-released.md)
- Bug: [Clients did not reach a successor log](bug-successor-lockout.md)
- Bug: [A successor's aggregators confirmed nothing until they had all values](bug-successor-suspended-during-listing.md)
- Bug: [After a migration, a replaced value was called unchanged](bug-unchanged-after-migration.md)
- Bug: [If a successor's servers never started, its aggregators provided nothing](bug-unstarted-successor.md)
- Bug: [A migration could lose a confirmed write after disk losses](bug-wiped-members-give-last-heads.md)
- Bug: [An outage during a migration leaves an unconfirmed checkpoint `unverified`](bug-unconfirmed-checkpoint-of-a-frozen-log.md)
- Bug: [A member with an empty disk blocked the migration of a split log](bug-wiped-member-blocks-a-split-migration.md)
- Bug: [One replica without the ledger left a retired log `unverified`](bug-replica-signs-for-a-retired-log.md)
- Bug: [A log that was retired while empty stayed `unverified`](bug-log-retired-while-empty.md)
- Bug: [A deletion that a migration had applied was forced again](bug-forced-deletion-repeats-after-migration.md)
- Bug: [One aggregator could stall a migration after the retirement](bug-invented-head-stalled-a-migration.md)
- Bug: [A migration kept a thief's writes, or deleted what they had replaced](bug-migration-kept-a-replaced-keys-writes.md)
- Bug: [After a split, restarts of the members cost confirmed writes](bug-restarts-made-a-split-undecidable.md)
- Bug: [The trial of a migration downloaded the directory from every node](bug-trial-downloaded-from-every-node.md)
- Bug: [A loaded upgrade served nothing for 15 s](bug-upgrade-on-a-busy-disk.md)

## Import, export, mirrors and the gateway

- [Deleting many keys](bulk-deletion.md)
- [`Last-Modified` without a clock](gateway-validators.md)
- [The gateway against nginx](gateway-speed.md)
- [Gateway, dashboard, tiles and verdict lookup](gateway.md)
- [A key's history, and watching a prefix](history-and-watch.md)
- [The order of an import's writes](import-phases.md)
- [Restoring an export](restore.md)
- [Proving a value offline](stapled-proofs.md)
- [YAML values are read by the type of their field](yaml-scalars.md)
- Bug: [A bucket outage delayed other reads of a gateway or an edge](bug-bucket-outage-blocks-gateway-and-edge.md)
- Bug: [An export that changes during its import restores unchecked](bug-export-changes-during-import.md)
- Bug: [`export` needed one node with every value](bug-export-needs-one-complete-source.md)
- Bug: [An export that outlasted the retention failed during writes](bug-export-outlasts-retention.md)
- Bug: [A value of 16 MiB could not be exported at 5 Mbit/s](bug-export-slow-link.md)
- Bug: [A tree export exited 0 although the disk refused its writes](bug-export-write-errors.md)
- Bug: [The gateway fetched a new value once for each request](bug-gateway-concurrent-downloads.md)
- Bug: [A gateway that failed every read stayed ready](bug-gateway-ready-while-failing.md)
- Bug: [The gateway's 503 took up to 20 s during a key rotation](bug-gateway-waits-twice-during-rotation.md)
- Bug: [Across a migration, `import` reported unsaved keys as saved, or accused an honest server](bug-import-across-migration.md)
- Bug: [An import fails on a write that is saved before it is confirmed](bug-import-fails-on-saved-write.md)
- Bug: [Reading JSON Lines took quadratic time in a line's length](bug-import-long-line.md)
- Bug: [An import of large files failed on a slow uplink](bug-import-slow-link.md)
- Bug: [One unconfirmed read ended an import](bug-import-unconfirmed-read.md)
- Bug: [`import` missed a private key in UTF-16, and altered invalid UTF-16](bug-import-utf16.md)
- Bug: [An export fails on a link of 105 KB/s that also carries the ledger's traffic](bug-ledger-traffic-slows-an-export.md)
- Bug: [A rerun of publisher add --file reinstated a revoked key](bug-list-reinstates-revoked-publisher.md)
- Bug: [With a damaged value in the mirror, `migrate` retired the log and then failed](bug-migration-damaged-mirror.md)
- Bug: [A mirror's `as_of` covered a saved deletion that it lacked](bug-mirror-as-of.md)
- Bug: [A mirror with a damaged large value stayed ready](bug-mirror-damaged-value.md)
- Bug: [Without one page file, a mirror exported a revoked key as complete](bug-mirror-missing-page.md)
- Bug: [A mirror that could not load a successor could not be exported](bug-mirror-unloaded-successor.md)
- Bug: [A cluster refused its own export after a migration](bug-own-export-refused-after-migration.md)
- Bug: [An empty cell registered a key under another name](bug-publisher-list-empty-cell.md)
- Bug: [A mirror of the first release did not open after a migration](bug-released-mirror-after-migration.md)
- Bug: [A reordered export of version 1 keeps its digest and undoes deletions](bug-reordered-export-undoes-deletions.md)
- Bug: [The recovery of a lost bucket restored nothing](bug-restore-lost-bucket.md)
- Bug: [Old public writes brought back revoked keys after a restore](bug-restore-replayed-writes.md)
- Bug: [A restore skipped lost objects that a server still cached](bug-restore-skips-cached-values.md)
- Bug: [A mirror that never caught up exported revoked keys](bug-unfinished-mirror-export.md)
- Bug: [Aggregators of an unstarted list were ready, and `configure` gave the wrong advice](bug-unstarted-list-looks-healthy.md)
- Bug: [A truncated export of version 1, or a forged export, restores](bug-unverifiable-exports.md)
- Bug: [`watch` failed under two client options](bug-watch-with-client-options.md)
- Bug: [One refused record kept convictions from a webhook](bug-webhook-blocks-conviction.md)
- Bug: [A slow receiver or a backoff delayed a webhook's conviction](bug-webhook-delays-conviction.md)
- Bug: [A digest of zero disables the check of an export](bug-zero-digest.md)
- Bug: [Behind an HTTP cache, a polling client kept a revoked value](bug-cache-hides-a-replaced-value.md)
- Bug: [The gateway answered 404 for directories that exist](bug-gateway-directory-names.md)
- Bug: [The gateway exceeded its container's memory](bug-gateway-exceeds-its-memory.md)
- Bug: [`import` called a public key private](bug-import-calls-public-key-private.md)
- Bug: [`import` wrote a manifest before a new file that it names](bug-import-delays-a-new-file.md)
- Bug: [An older pending put undid an import](bug-import-ignores-pending-writes.md)
- Bug: [`import --delete` deleted keys that `--exclude` named](bug-import-pattern-with-prefix.md)
- Bug: [A provider could silence `watch`](bug-provider-silences-watch.md)
- Bug: [`watch` never attested, and its state grew by 0.7 GB a day](bug-watch-never-attests.md)
- Bug: [`watch` skipped changes when the webhook's URL changed](bug-watch-skips-after-a-new-url.md)
- Bug: [Each webhook delivery opened a new connection](bug-webhook-connection-per-delivery.md)
- Bug: [A value proof stated a time after its read](bug-postdated-value-proof.md)

## Testing and method

- [Forced deletions in the deterministic simulator](simulated-deletions.md)
- Bug: [The checker refused a forced deletion, depending on the order of two operations](bug-checker-depends-on-the-order-within-a-version.md)
- Bug: [The load's independent clients did not behave as phones](bug-load-differed-from-phones.md)
- [The duration of CI](ci-duration.md)
- [The independent check of release 0.4](final-check-0.4.md)
- [Old reproductions, the upgrade and the test suite before release 0.4](checks-before-0.4.md)
- [Adaptive adversary](adaptive-adversary.md)
- [When a confirmed session attests](attestation-by-age.md)
- [The baseline](baseline.md)
- [Cheat injection](cheat-injection.md)
- [The checker's clock tolerance](checker-clock-tolerance.md)
- [Code review](code-review.md)
- [Design review](design-review.md)
- [Deterministic simulator](deterministic-simulator.md)
- [Local clusters](devnet.md)
- [Figures of the first release](first-release-figures.md)
- [Fork-safe attestation](fork-safe-attestation.md)
- [The history checker and the load generator](history-checker.md)
- [The independent check](independent-check.md)
- [An independent mock provider](mock-provider.md)
- [Measuring from the cheat, with online victims](online-victims.md)
- [Mutants that few seeds catch](rare-mutants.md)
- [The server, the client and confirmation in the simulator](simulated-cores.md)
- [Corrections of aggregator lists in the simulator](simulated-corrections.md)
- [Second review of changed tests](test-review.md)
- Bug: [After a migration, every `Close` failed](bug-attestation-after-migration.md)
- Bug: [A client exceeds the attestation rate across sessions](bug-attestation-rate-across-sessions.md)
- Bug: [The documents contradicted each other in 18 places](bug-contradicting-documents.md)
- Bug: [One damaged attestation dropped the later ones silently](bug-damaged-attestation-file.md)
- Bug: [A directly attested operation had no proof](bug-direct-attestation-proof.md)
- Bug: [A call that a test expected to fail sometimes succeeded](bug-flaky-failed-get-many.md)
- Bug: [A handover delayed the previous epoch's verdicts](bug-handover-delays-attestations.md)
- Bug: [The scenario of a hidden rollback without receipts fails on starved cores](bug-hidden-rollback-test-under-contention.md)
- Bug: [A test of a deletion after a migration raced with its own fixture](bug-idle-deletion-test-race.md)
- Bug: [An obsolete attestation stopped the pruning of operations](bug-pruning-after-obsolete-attestation.md)
- Bug: [The test of empty nodes after pruning times out on starved cores](bug-pruning-test-on-starved-cores.md)
- Bug: [Process tests take 2.2 GB per node under the race detector](bug-race-tests-exhaust-memory.md)
- Bug: [`simulate` counted a redelivered attestation as a second one](bug-redelivered-attestation-fails-g5.md)
- Bug: [The simulated client dropped refused receipts and never accepted a late acknowledgment](bug-simulated-deliveries.md)
- Bug: [Tests and checks that asserted less than the promises](bug-weakened-checks.md)
- Bug: [After an outage, puts of a steadily written key never succeeded again](bug-backlog-drains-one-write-at-a-time.md)
- Bug: [The cheats shared a process with 4,000 sessions](bug-cheats-shared-a-process-with-the-load.md)
- Bug: [The checker mishandled operations without a number](bug-checker-and-unnumbered-operations.md)
- Bug: [The checker did not expect a dropped deletion to be forced](bug-checker-misses-a-forced-dropped-deletion.md)
- Bug: [The checker reported a version that no client wrote](bug-checker-misses-a-moved-put.md)
- Bug: [The checker did not expect a short skip between two forced deletions](bug-checker-misses-overlapping-forced-deletions.md)
- Bug: [The drain never ended on a convicted log](bug-drain-never-ends-on-a-convicted-log.md)
- Bug: [The load generator grew to 107 GB](bug-load-generator-memory.md)
- Bug: [The simulator misses the successor of an empty log](bug-simulator-misses-the-successor-of-an-empty-log.md)
- Bug: [Tests that fail on starved cores or a slow disk](bug-tests-on-starved-cores-and-slow-disks.md)
- [The three open results of the full-size runs](open-results-of-the-full-size-runs.md)
- [The final check of the fixes after the fourth release](final-check-of-the-fixes.md)
- [What the fixes after the fourth release cost](cost-of-the-fixes-after-0.4.md)
- [Independent checks of the fixes after the fourth release](checks-of-the-fixes-after-0.4.md)
- [Checks of the tests that the connection fixes changed](checks-of-the-connection-fixes.md)
- Bug: [A test did not wait for the value that it read](bug-test-did-not-wait-for-a-value.md)
- Bug: [Two tests needed an `unverified` verdict with blocks of 60 ms](bug-short-blocks-starve-two-verdict-tests.md)
