// The stored state of a client and its transitions. They are synchronous, so each runs inside one store transaction.
import { MAX_ATTESTED_OPERATIONS, Attestation, Operation, signAttestation } from "../protocol/attestation.js";
import { generateRandomHex, type Hex } from "../protocol/bytes.js";
import { bool, encode, hash, type Infer, list, string, struct, uint, versioned } from "../protocol/codec.js";
import { LogConfiguration } from "../protocol/configuration.js";
import { buildStatement, hashBytes, hashLeaf } from "../protocol/hash.js";
import { Checkpoint } from "../protocol/log.js";
import { appendNode, computeHead, Frontier, isSameHead, MAX_TREE_HEIGHT, narrowProof, type ProvenRanges } from "../protocol/merkle.js";
import { Observation } from "../protocol/observation.js";
import { MAX_VIEWS, type View } from "../protocol/receipt.js";
import { SeedKey } from "../protocol/signature.js";
import type { Changes, Store } from "../store/store.js";

/** Operations are refused beyond this many views, which only a client that cannot attest reaches. */
const MAX_UNATTESTED_VIEWS = 1024;
const MAX_STORED_ITEMS = 1 << 16;
const RECEIPT_PREFIX = "receipt/";

/** The stored receipts from `firstNumber` up to `endNumber`. Those of confirmed views are missing. */
const ReceiptRange = struct({ firstNumber: uint, endNumber: uint });
type ReceiptRange = Infer<typeof ReceiptRange>;

/** The layout of one stored receipt. */
export const StoredReceipt = versioned(Observation);

/** What the client knows of its current log, and has seen since its last attestation. */
const Session = struct({
  log: hash,
  /** The checkpoints that are not proven to be a prefix of another, ascending by size. */
  views: list(struct({ checkpoint: Checkpoint, frontier: list(hash, MAX_TREE_HEIGHT) }), MAX_STORED_ITEMS),
  /** Attested once and named in no request: the checkpoints of rejected responses, and views that the server has contradicted. */
  unlinkedViews: list(Checkpoint, MAX_STORED_ITEMS),
  operations: Frontier,
  rejectedCount: uint,
  isUnattested: bool,
  /** Why the client fails closed, or empty. */
  violation: string(1024),
  receipts: ReceiptRange,
});
export type Session = Infer<typeof Session>;

/** A signed attestation that is not known to be covered. `isPosted` says that a validator has accepted it. */
const SealedAttestation = struct({ attestation: Attestation, receipts: ReceiptRange, isPosted: bool });
export type SealedAttestation = Infer<typeof SealedAttestation>;

/** How a sealed attestation is covered that stays stored only for its receipts. */
export const Coverage = struct({ direct: bool, epoch: uint });

/** Returns the store key of the {@link Coverage} of `attestation`. */
export function getCoverageKey({ signature }: Attestation): string {
  return `covered/${signature}`;
}

/** Everything that the clients of one store share, except receipts and writes. */
export const State = versioned(
  struct({
    ledger: hash,
    /** The secret from which the attestation keys derive. */
    seed: hash,
    /** Empty while the genesis file has the latest. */
    configurations: list(LogConfiguration, MAX_STORED_ITEMS),
    session: Session,
    attestations: list(SealedAttestation, MAX_STORED_ITEMS),
  }),
);
export type State = Infer<typeof State>;

/** Returns an empty session of `log` whose first receipt gets `receiptNumber`. */
export function createSession(log: Hex, receiptNumber: number): Session {
  const receipts = { firstNumber: receiptNumber, endNumber: receiptNumber };
  return {
    log,
    views: [],
    unlinkedViews: [],
    operations: { size: 0, hashes: [] },
    rejectedCount: 0,
    isUnattested: false,
    violation: "",
    receipts,
  };
}

/** Reports whether the session is too large to take another operation before it is attested. */
export function isBacklogged({ isUnattested, views, unlinkedViews, operations }: Session): boolean {
  return isUnattested && (views.length + unlinkedViews.length >= MAX_UNATTESTED_VIEWS || operations.size >= MAX_ATTESTED_OPERATIONS / 2);
}

/** Removes the views with the head of one of `checkpoints`. */
export function removeViews(session: Session, checkpoints: Checkpoint[]): void {
  session.views = session.views.filter((view) => !checkpoints.some((checkpoint) => isSameHead(checkpoint, view.checkpoint)));
}

function addCheckpoint(checkpoints: Checkpoint[], checkpoint: Checkpoint): void {
  if (!checkpoints.some((other) => isSameHead(other, checkpoint))) checkpoints.push(checkpoint);
}

/** Keeps a view that the server could never extend for the next attestation only. */
export function unlinkView(session: Session, view: Checkpoint): void {
  if (session.views.some(({ checkpoint }) => isSameHead(checkpoint, view))) addCheckpoint(session.unlinkedViews, view);
  removeViews(session, [view]);
}

/** Records a violation for each view that the signed `checkpoint` is proven not to extend. */
function unlinkConflicts(session: Session, checkpoint: Checkpoint, proven?: ProvenRanges): void {
  for (const { checkpoint: view } of session.views) {
    const prefixRoot = view.size === checkpoint.size ? checkpoint.root : proven?.getPrefixRoot(view.size);
    if (prefixRoot === undefined || prefixRoot === view.root) continue;
    session.violation ||= `its checkpoint of size ${checkpoint.size} does not extend its checkpoint of size ${view.size}`;
    unlinkView(session, view);
  }
}

/** Replaces `namedViews` by the checkpoint of a verified response, which is proven to extend them. */
export function acceptCheckpoint(session: Session, namedViews: View[], checkpoint: Checkpoint, frontier: Frontier): void {
  unlinkConflicts(session, checkpoint);
  removeViews(session, [checkpoint, ...namedViews.map((view) => view.checkpoint)]);
  session.views.push({ checkpoint, frontier: frontier.hashes });
  session.views.sort((first, second) => first.checkpoint.size - second.checkpoint.size);
  session.isUnattested = true;
}

/** Removes the confirmed views that no request would name, which several tabs can leave. The largest confirmed view extends them, and stays. */
export function pruneConfirmedViews(session: Session, isConfirmed: (view: Checkpoint) => boolean): void {
  const prefixes = session.views.filter(({ checkpoint }) => isConfirmed(checkpoint)).slice(0, -1);
  session.views = session.views.filter((view, index, { length }) => index >= length - MAX_VIEWS || !prefixes.includes(view));
}

/** Counts a rejected response. `checkpoint` is given if the server signed it, and `proven` if its proof holds. */
export function recordRejection(session: Session, checkpoint: Checkpoint | undefined, proven: ProvenRanges | undefined): void {
  session.rejectedCount = Math.min(session.rejectedCount + 1, MAX_ATTESTED_OPERATIONS);
  session.isUnattested = true;
  if (!checkpoint) return;
  unlinkConflicts(session, checkpoint, proven);
  addCheckpoint(session.unlinkedViews, checkpoint);
  // The next proof is then complete, and so can prove a conflict.
  for (const view of session.views) view.frontier = [];
}

/** Appends to the operation log. */
export function logOperation(session: Session, operation: Omit<Operation, "salt">): void {
  appendNode(session.operations, hashLeaf(encode(Operation, { ...operation, salt: generateRandomHex(32) })));
  session.isUnattested = true;
}

/** Returns the key that attests the session with `receipts`. A new key for each session gives the relaying provider no lasting identifier. */
export function deriveAttestationKey(seed: Hex, receipts: ReceiptRange): SeedKey {
  return new SeedKey(hashBytes(buildStatement("attestation-key", seed, encode(uint, receipts.firstNumber))));
}

/** Returns the keys of the receipts that `store` has in `range`. */
export async function listReceiptKeys(store: Store, { firstNumber, endNumber }: ReceiptRange): Promise<string[]> {
  const isInRange = (receiptNumber: number) => receiptNumber >= firstNumber && receiptNumber < endNumber;
  const keys = firstNumber < endNumber ? await store.listKeys(RECEIPT_PREFIX) : [];
  return keys.filter((key) => isInRange(Number(key.slice(RECEIPT_PREFIX.length))));
}

/** An observation under a view that is not confirmed. */
export interface KeptReceipt {
  observation: Observation;
  storeKey: string;
  /** The sequence of the configuration to which a report has delivered it. */
  reportedSequence?: number;
  /** f + 1 aggregators keep it or do not need it. */
  isDelivered?: boolean;
}

/** Stores `observation` until its view is confirmed or its attestation is covered. */
export function keepReceipt({ receipts }: Session, changes: Changes, observation: Observation): KeptReceipt {
  const storeKey = `${RECEIPT_PREFIX}${receipts.endNumber++}`;
  const narrowed = { ...observation, proof: narrowProof(observation.proof, observation.checkpoint, observation.index) };
  changes.set(storeKey, encode(StoredReceipt, narrowed));
  return { observation: narrowed, storeKey };
}

/**
 * Moves the session into the outbox, as one attestation for each {@link MAX_VIEWS} views. Without
 * any view there is nothing to audit, and the count of rejections waits for the next attestation.
 */
export function sealSession({ seed, session, attestations }: State): void {
  const views = session.views.map((view) => view.checkpoint);
  for (const view of session.unlinkedViews) addCheckpoint(views, view);
  if (!session.isUnattested || views.length === 0) return;
  views.sort((first, second) => first.size - second.size);
  const key = deriveAttestationKey(seed, session.receipts);
  while (views.length > 0) {
    const content = {
      log: session.log,
      operations: computeHead(session.operations),
      rejectedCount: session.rejectedCount,
      views: views.splice(0, MAX_VIEWS),
    };
    attestations.push({ attestation: signAttestation(content, key), receipts: { ...session.receipts }, isPosted: false });
    session.operations = { size: 0, hashes: [] };
    session.rejectedCount = 0;
  }
  session.unlinkedViews = [];
  session.views = session.views.slice(-MAX_VIEWS); // no request would name the others, and the audit gets them
  session.receipts.firstNumber = ++session.receipts.endNumber; // the next session gets another key, also if this one kept no receipt
  session.isUnattested = false;
}
