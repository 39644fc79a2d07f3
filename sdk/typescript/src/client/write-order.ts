// The rules for the writes of one key, which docs/protocol.md specifies. Each function runs inside one commit, and
// changes `entries`: all writes of the key, in call order. It may set an entry's fields, but must not modify their objects.
import type { Hex } from "../protocol/bytes.js";
import type { Log } from "../protocol/log.js";
import { hashWrite, type Write } from "../protocol/write.js";
import { isPending, NO_SIGNATURE, type OutboxEntry, type Outcome } from "./outbox-entry.js";
import type { WriteReceipt } from "./results.js";

/** The write that has a version of a key in a signed log, and the entry that shows it. */
export interface Holder {
  write: Write;
  receipt: WriteReceipt;
}

/** What a confirmed or saved log shows about a key. */
export interface Inspection {
  /** Ascending by version. The last is the key's current record. */
  holders: Holder[];
  version: number;
  /** The highest version whose holder no node has, or 0. */
  prunedVersion: number;
  /** The unresolved writes that the log of their previous receipt has saved. */
  savedIds: Hex[];
  log: Log;
  /** Reports whether `entry` is from a store that may be a backup, and may since have got a version that `holders` lacks. */
  mayHoldOtherVersion: (entry: OutboxEntry) => boolean;
  /** The write whose caller still waits, so that it may replace the current record. */
  awaitedId: Hex | undefined;
}

/** Reports whether the write has no outcome yet. */
export function isUnresolved(entry: OutboxEntry): boolean {
  return isPending(entry) || entry.state === "withdrawn";
}

/** Queues `entry` with `version`. Its present signature must be unsent, or proven never to apply. */
function assignVersion(entry: OutboxEntry, version: number): void {
  entry.state = "queued";
  entry.isConfirmed = false;
  entry.previousReceipt = undefined;
  if (version !== entry.write.version) entry.write = { ...entry.write, version, signature: NO_SIGNATURE };
}

/** Gives the queued writes among `entries` the lowest possible versions from `nextVersion`. A conditional one fails instead. */
function renumberQueued(entries: OutboxEntry[], nextVersion: number): void {
  for (const entry of entries.filter(isPending)) {
    const version = Math.max(nextVersion, entry.knownVersion + 1);
    if (entry.state === "queued" && version !== entry.write.version) {
      if (entry.isUnconditional) assignVersion(entry, version);
      else entry.state = "failed";
    }
    if (isPending(entry)) nextVersion = Math.max(nextVersion, entry.write.version + 1);
  }
}

/** Appends a copy of the queued write `entry`, with the next version. If it is the only pending one and `isVersionRecent`, it may be sent at once. */
export function appendWrite(entries: OutboxEntry[], entry: OutboxEntry, isVersionRecent: boolean): void {
  const last = entries.filter(isPending).at(-1);
  const appended = { ...entry, sequence: (entries.at(-1)?.sequence ?? 0) + 1 };
  entries.push(appended);
  renumberQueued([appended], (last?.write.version ?? 0) + 1);
  if (isVersionRecent && !last && appended.state === "queued" && appended.write.signature !== NO_SIGNATURE) appended.state = "pending";
}

/** Takes a pending write that has not applied out of the queue, and leaves its version to the next. */
export function stopSending(entries: OutboxEntry[], stopped: OutboxEntry, state: "failed" | "withdrawn"): void {
  stopped.state = state === "withdrawn" && stopped.state === "queued" ? "canceled" : state;
  renumberQueued(entries.slice(entries.indexOf(stopped)), stopped.write.version);
}

/** Reports whether the given write lacks a signature that `signer` cannot make, while an unconditional write of `signer` follows it. */
export function blocksOtherSigner(entries: OutboxEntry[], { write }: OutboxEntry, signer: Hex | undefined): boolean {
  const isBlocked = (later: OutboxEntry) => isPending(later) && later.isUnconditional && later.write.signer === signer;
  return write.signature === NO_SIGNATURE && write.signer !== signer && entries.some(isBlocked);
}

/** Reports whether the given write is a put, and an unconditional deletion of `signer` follows it. */
export function blocksDeletion(entries: OutboxEntry[], { write }: OutboxEntry, signer: Hex | undefined): boolean {
  const isBlocked = (later: OutboxEntry) =>
    isPending(later) && later.isUnconditional && later.write.signer === signer && later.write.tombstone;
  return !write.tombstone && entries.some(isBlocked);
}

/** Lets the first pending write be sent, if it has `signature`. If it is the only one and `keyVersion` has taken its version, it moves up instead. */
export function releaseQueued(entries: OutboxEntry[], signature: Hex, keyVersion: number): void {
  const [first, second] = entries.filter(isPending);
  if (first?.write.signature !== signature) return;
  if (first.state === "queued" && !second && keyVersion >= first.write.version) {
    first.knownVersion = keyVersion;
    renumberQueued(entries, 0);
  } else first.state = "pending";
}

/** Cancels a write. If it `isRestored`, the store may be a backup from before it was sent, so a queued one stays withdrawn, without a signature, until a read. */
export function cancelEntry(entries: OutboxEntry[], canceled: OutboxEntry, isRestored: boolean): void {
  if (canceled.state === "failed") canceled.state = "canceled"; // its caller must not retry it
  if (!isPending(canceled)) return;
  const needsRead = isRestored && canceled.state === "queued";
  stopSending(entries, canceled, "withdrawn");
  if (needsRead) Object.assign(canceled, { state: "withdrawn", write: { ...canceled.write, signature: NO_SIGNATURE } });
}

/** Returns the unresolved write that `holder` is. A store from a backup may have another version of it, which only a confirmed log can show. */
export function findOwnWrite(entries: OutboxEntry[], holder: Write, isConfirmed: boolean): OutboxEntry | undefined {
  const { version, binding, signature } = holder;
  const isHolder = (write: Write) => hashWrite(isConfirmed ? { ...write, version, binding, signature } : write) === hashWrite(holder);
  return entries.find((entry) => entry.write.operationId === holder.operationId && isUnresolved(entry) && isHolder(entry.write));
}

function hasOutcome(outcomes: Outcome[], write: Write): boolean {
  return outcomes.some(({ operationId, version }) => operationId === write.operationId && version === write.version);
}

function isOwnWrite(entries: OutboxEntry[], outcomes: Outcome[], holder: Write | undefined): boolean {
  return [...entries.map(({ write }) => write), ...outcomes].some(({ operationId }) => operationId === holder?.operationId);
}

/** Ends a write whose stored signature can never apply. */
export function failEntry(entry: OutboxEntry, state: "failed" | "canceled", inspection: Inspection | undefined): void {
  entry.state = inspection?.mayHoldOtherVersion(entry) ? "superseded" : state;
}

/** Gives `holder` its receipt if it is an own write. Another client's decides nothing without an `inspection`, which shows any retry. */
export function recordReceipt(
  entries: OutboxEntry[],
  outcomes: Outcome[],
  holder: Holder,
  isConfirmed: boolean,
  inspection?: Inspection,
): void {
  const own = findOwnWrite(entries, holder.write, isConfirmed);
  if (own) Object.assign(own, holder, { state: "receipted", isConfirmed });
  // A retry of an earlier write would overtake it, even after it has left the outbox.
  for (const entry of entries.filter(({ receipt, sequence }) => own && !receipt && sequence < own.sequence)) {
    entry.isUnconditional = false;
    if (entry.state === "queued" && entry.write.version <= (inspection?.prunedVersion ?? 0)) entry.state = "superseded";
  }
  const winner = entries.find(({ write }) => write.operationId === holder.write.operationId);
  for (const entry of isConfirmed ? entries : []) {
    if (entry.receipt && entry.write.signature === holder.write.signature) entry.isConfirmed = true;
    if (entry.state !== "withdrawn" || entry.write.version !== holder.write.version || !(winner ?? inspection)) continue;
    // The original of a restored store may have sent it with a later version.
    if (winner ? winner.sequence < entry.sequence : entry.write.signature === NO_SIGNATURE || hasOutcome(outcomes, holder.write))
      entry.write = { ...entry.write, version: entry.write.version + 1, signature: NO_SIGNATURE };
    else failEntry(entry, "canceled", inspection);
  }
}

/** Decides each write whose version has a holder in `inspection`. `outcomes` are those of removed writes. */
export function recordInspection(entries: OutboxEntry[], outcomes: Outcome[], inspection: Inspection): void {
  for (const { write } of inspection.holders) {
    const own = findOwnWrite(entries, write, true);
    if (own) Object.assign(own, { write, knownVersion: write.version - 1, state: "pending" });
  }
  for (const holder of inspection.holders) {
    const { write, receipt } = holder;
    const own = inspection.log.acceptsBinding(write) ? undefined : findOwnWrite(entries, write, false);
    // A migration without the aggregators can lose confirmed writes, so only a later write in the initial state shows that the successor has them.
    for (const entry of entries.filter(isPending)) {
      if (own && entry.isConfirmed && entry.sequence < own.sequence) Object.assign(entry, { state: "receipted", receipt });
    }
    recordReceipt(entries, outcomes, holder, true, inspection);
    const loser = entries.find((entry) => isPending(entry) && entry.write.version === write.version);
    if (!loser) continue;
    const affected = entries.slice(entries.indexOf(loser)).filter(isPending);
    const winner = entries.find((entry) => entry.receipt && entry.write.signature === write.signature);
    loser.state = "queued"; // its signature can never apply
    if (winner) {
      for (const entry of affected)
        if (entry.state === "queued" && entry.sequence < winner.sequence) failEntry(entry, "failed", inspection);
    } else if (!hasOutcome(outcomes, write)) {
      stopDependents(affected, write.version, inspection);
    }
    renumberQueued(affected, write.version + 1);
  }
  for (const entry of entries) {
    if (isUnresolved(entry) && entry.previousReceipt && inspection.savedIds.includes(entry.write.operationId))
      Object.assign(entry, { state: "saved", receipt: entry.previousReceipt });
  }
}

/** Stops the writes that were made without knowing `foreignVersion`. They must not overwrite it, because it may be a revocation. */
function stopDependents(entries: OutboxEntry[], foreignVersion: number, inspection: Inspection): void {
  for (const entry of entries.filter((entry) => isPending(entry) && entry.knownVersion < foreignVersion)) {
    // An earlier release has sent it, or a previous log held it.
    if (entry.state === "pending") entry.state = "withdrawn";
    else if (entry.isUnconditional && entry.write.operationId === inspection.awaitedId) entry.knownVersion = inspection.version;
    else failEntry(entry, "failed", inspection);
  }
}

/**
 * Queues `first`, the first pending write, which is for an earlier log, for `log`. The key's record has the preceding version,
 * or any lower one if the caller waits. If that is another client's and has a later origin, the write was made without knowing it, and must not replace it.
 */
export function rebindWrite(entries: OutboxEntry[], outcomes: Outcome[], first: OutboxEntry, log: Log, inspection: Inspection): void {
  const getOrigin = (write: Write | undefined) => write?.binding?.originGeneration ?? 0;
  const record = inspection.holders.at(-1)?.write;
  const hasConflict = getOrigin(record) > getOrigin(first.write) && !isOwnWrite(entries, outcomes, record);
  if (first.write.version > inspection.version + 1) {
    Object.assign(first, { state: "queued", knownVersion: inspection.version });
    renumberQueued(entries, inspection.version + 1);
  }
  if (hasConflict) {
    for (const entry of entries.filter((entry) => isPending(entry) && !log.acceptsBinding(entry.write)))
      Object.assign(entry, { state: "queued", knownVersion: Math.min(entry.knownVersion, inspection.version - 1) });
    stopDependents(entries, inspection.version, inspection);
    renumberQueued(entries, inspection.version + 1);
  }
  // After a conflict, only a write whose caller waits is left for the earlier log, and it counts as a new one.
  const next = entries.find(isPending);
  if (!next || log.acceptsBinding(next.write)) return;
  // So does one without a receipt: it may be later than the lost writes of its key, so none of them may replace it.
  const origin = hasConflict || !next.previousReceipt ? undefined : getOrigin(next.write);
  assignVersion(next, next.write.version);
  next.write = { ...log.bindWrite(next.write, origin), signature: NO_SIGNATURE };
}

/** Resolves the pending writes whose holders no node has. A queued one may be from a backup, and may have applied. */
export function supersedePending(entries: OutboxEntry[], outcomes: Outcome[], inspection: Inspection): void {
  const { version } = inspection;
  for (const entry of entries.filter(isPending)) {
    const isUnsent = entry.state === "queued" && entry.write.operationId === inspection.awaitedId;
    if (entry.write.version <= inspection.prunedVersion && !isUnsent) entry.state = "superseded";
  }
  if (!isOwnWrite(entries, outcomes, inspection.holders.at(-1)?.write)) stopDependents(entries, version, inspection);
  renumberQueued(entries, version + 1);
}

/** Withdraws the sent writes whose previous version a successor log lacks, because later ones would wait for it without end. */
export function closeGap(entries: OutboxEntry[], keyVersion: number): void {
  for (const entry of entries.filter(isPending)) {
    entry.knownVersion = Math.min(entry.knownVersion, keyVersion);
    if (entry.state === "pending") entry.state = "withdrawn";
  }
  renumberQueued(entries, keyVersion + 1);
}

/** Makes the unsaved writes that another log than `logId` held pending again, even if they were dropped there. */
export function requeueUnsaved(entries: OutboxEntry[], logId: Hex): void {
  let previous: OutboxEntry | undefined;
  for (const entry of entries) {
    const isRequeued = entry.receipt !== undefined && entry.receipt.log !== logId && entry.state !== "saved";
    if (isRequeued) Object.assign(entry, { state: "pending", receipt: undefined, previousReceipt: entry.receipt });
    if (!isPending(entry) || !(isRequeued || previous)) continue;
    // The successor may give the versions of the client's earlier writes to another client.
    if (previous?.write.version === entry.write.version - 1) entry.knownVersion = Math.min(entry.knownVersion, previous.knownVersion);
    previous = entry;
  }
}

/** Gives the entries of earlier releases their order and known version. Those renumbered a queued write only when it was next. */
export function migrateEntries(entries: OutboxEntry[], outcomes: Outcome[]): void {
  const legacy = entries.filter(({ sequence }) => sequence === 0);
  const findPredecessor = ({ predecessorId }: OutboxEntry) => legacy.find(({ write }) => write.operationId === predecessorId);
  const freeVersions = new Map<OutboxEntry, number | undefined>();
  let sequence = 0;
  const migrateEntry = (entry: OutboxEntry) => {
    if (freeVersions.has(entry)) return;
    freeVersions.set(entry, undefined);
    const predecessor = findPredecessor(entry);
    if (predecessor) migrateEntry(predecessor);
    let version: number | undefined = entry.write.version;
    const isUnsent = entry.state === "queued" || entry.state === "canceled";
    if (isUnsent) {
      const removed = outcomes.find(({ operationId }) => operationId === entry.predecessorId);
      version = predecessor ? freeVersions.get(predecessor) : removed?.receipt && removed.version + 1;
    }
    entry.sequence = ++sequence;
    entry.knownVersion = isUnsent && predecessor ? predecessor.knownVersion : (version ?? 1) - 1;
    if (entry.state === "queued" && version) assignVersion(entry, version);
    else if (entry.state === "queued") entry.state = "failed";
    if (version && (isPending(entry) || entry.receipt)) freeVersions.set(entry, version + 1);
    else if (entry.state === "withdrawn" || entry.state === "canceled") freeVersions.set(entry, version);
  };
  // The first release could give a put and the deletion after it one version. The deletion must win.
  legacy.sort(
    ({ write: first }, { write: second }) => first.version - second.version || Number(second.tombstone) - Number(first.tombstone),
  );
  legacy.forEach(migrateEntry);
}
