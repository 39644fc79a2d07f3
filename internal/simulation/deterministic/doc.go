// Package deterministic runs the production cores of the ledger, the contract, the aggregator, the server and the
// client on a virtual clock, network and disk, against a cheating provider and an adversary that adapts. One seed
// determines the deployment, the faults and every interleaving. A run checks safety after each step, then ends all
// faults and requires progress.
//
// # Workloads
//
//   - faults: Scripted cheats with forks, partitions, crashes, lost disks, validators' clock steps and replaced aggregators.
//   - adversary: The provider, one aggregator and anonymous clients fill each bound just before a victim's message arrives. Bounds on
//     numbers of items are 2 to 4.
//   - cluster: An honest provider of 3 or 5 voters and read replicas, with power loss, old and empty disks, one-way partitions, pauses,
//     clock steps and bit flips.
//   - confirmation: The provider splits the cosigners, withholds confirmations, or goes on after its conviction, retirement or successor.
//   - audit: Aggregators lose power or, one after another, their disks just after they took a victim's view, or hold that view behind many
//     others on disk.
//   - handover: One to four aggregators are replaced, also twice in a row, during forks, ledger outages, pauses of finality and losses of
//     disks. New members fail before their start, or only one node sees the takeover.
//   - proposals: The provider collects cosignatures and withholds the checkpoints, or proposes a fork to aggregators that lost their disks.
//     Honest servers stop at their log's retirement. Only -workload selects it.
//   - forcing: The servers censor a forced deletion, also while its holders restart, lose their disks or are replaced. Or they are honest,
//     under floods of deletions, outages, partitions and full disks.
//   - deletions: The owner or a publisher puts, deletes and cancels through the outbox, which forces its deletions while the provider refuses
//     it. Clients crash and restore old stores, the publisher's key is rotated, and the log is migrated. Only -workload selects it.
//   - reports: The provider cheats one client whose session stays open, and which reports to the faulty aggregator first.
//   - notices: The provider attacks each rule of the violation notices, against one scripted client. Only -workload selects it.
//   - overload: The members leave most or all of their clients' requests unanswered, and the provider withholds. Only -workload selects it.
//   - retirement: An honest provider with signs_unconfirmed runs, stops or restarts while its log is retired and frozen. Or a split log
//     is retired after a disk loss. Only -workload selects it.
package deterministic
