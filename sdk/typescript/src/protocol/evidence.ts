import { type Hex, hexToBytes } from "./bytes.js";
import { check, tryCall } from "./check.js";
import { type Codec, merge, decode, hash, hexBytes, type Infer, optional, struct, uint, union } from "./codec.js";
import { hashHex, Prefix } from "./hash.js";
import { Checkpoint, type Log } from "./log.js";
import { isSameHead, ProvenRanges, RangeProof } from "./merkle.js";
import { getObservedRecord, Observation, verifyObservation } from "./observation.js";
import { decodePolicy, formatPolicyKey, getInitialPolicy, hasOwnerAuthority } from "./owner-policy.js";
import { deriveNonce } from "./receipt.js";
import { computeRootAfter, StateProof, verifyStateProof } from "./trie.js";
import {
  ACTIVATION_KEY,
  Entry,
  findKeyProblem,
  followsVersion,
  getRegistrationKey,
  hasFormat2,
  hashWrite,
  mayRepeatOperation,
  type Write,
} from "./write.js";

const EntryBytes = hexBytes(2048);

/** Two checkpoints that are not on one log. The observations only name a key and its versions. */
const Equivocation = struct({
  smaller: Checkpoint,
  larger: Checkpoint,
  proof: RangeProof,
  served: optional(Observation),
  current: optional(Observation),
});

const PROOF_NAMES = ["registration", "activation", "policy", "nextPolicy"] as const;

/** The proofs of the records that authorize a write, after one flag for each. */
const AuthorizationProofs: Codec<Partial<Record<(typeof PROOF_NAMES)[number], StateProof | undefined>>> = {
  write(writer, named) {
    const proofs = PROOF_NAMES.map((name) => named[name]);
    writer.writeUint(proofs.reduce((flags, proof, bit) => (proof ? flags | (1 << bit) : flags), 0));
    for (const proof of proofs) if (proof) StateProof.write(writer, proof);
  },
  read(reader) {
    const flags = reader.readUint(2 ** PROOF_NAMES.length - 1);
    const names = PROOF_NAMES.filter((_, bit) => flags & (1 << bit));
    return { registration: undefined, ...Object.fromEntries(names.map((name) => [name, StateProof.read(reader)])) };
  },
};

/** An entry that breaks the transition rule. The state proofs are under the previous state root. */
const InvalidEntry = merge(
  struct({
    checkpoint: Checkpoint,
    index: uint,
    previous: EntryBytes,
    entry: EntryBytes,
    proof: RangeProof,
    key: optional(StateProof),
  }),
  AuthorizationProofs,
);

/** Two observations of one key that no valid log contains. */
const StaleRead = struct({ served: Observation, current: Observation });

/** A read that was made after `view` was signed, yet answered at a size no larger than it. */
const Rollback = struct({ view: Checkpoint, salt: hash, answer: Observation });

/** Proves a violation from the server's own signatures. Exactly one field is set. */
export const Evidence = union({ equivocation: Equivocation, invalidEntry: InvalidEntry, staleRead: StaleRead, rollback: Rollback });
export type Evidence = Infer<typeof Evidence>;

/** Fulfills only if the server of `log` broke the protocol. */
export async function verifyEvidence(log: Log, { equivocation, invalidEntry, staleRead, rollback }: Evidence): Promise<void> {
  if (equivocation) return verifyEquivocation(log, equivocation);
  if (invalidEntry) return verifyInvalidEntry(log, invalidEntry);
  if (staleRead) return verifyStaleRead(log, staleRead);
  check(rollback, "evidence is empty");
  return verifyRollback(log, rollback);
}

function isSameCheckpoint(first: Checkpoint, second: Checkpoint): boolean {
  return isSameHead(first, second) && first.signature === second.signature;
}

async function verifyEquivocation(log: Log, { smaller, larger, proof, served, current }: Infer<typeof Equivocation>): Promise<void> {
  await Promise.all([log.verifyCheckpoint(smaller), log.verifyCheckpoint(larger)]);
  const needsProof = smaller.size !== larger.size || proof.cuts.length + proof.hashes.length > 0;
  const prefixRoot = needsProof ? new ProvenRanges(proof, larger).getPrefixRoot(smaller.size) : larger.root;
  check(prefixRoot, `proof has no cut at size ${smaller.size}`);
  check(prefixRoot !== smaller.root, `checkpoint of size ${smaller.size} is a prefix of the checkpoint of size ${larger.size}`);
  if (!served) return check(!current, "current observation has no served observation");
  const [servedUnder, other] = isSameCheckpoint(served.checkpoint, smaller) ? [smaller, larger] : [larger, smaller];
  check(isSameCheckpoint(served.checkpoint, servedUnder), "served observation is under neither checkpoint");
  await verifyObservation(log, served);
  if (!current) return;
  check(
    isSameCheckpoint(current.checkpoint, other) && current.key === served.key,
    "current observation is not of the served key under the other checkpoint",
  );
  await verifyObservation(log, current);
}

async function verifyInvalidEntry(log: Log, evidence: Infer<typeof InvalidEntry>): Promise<void> {
  const { checkpoint, index, previous } = evidence;
  await log.verifyProposal(checkpoint);
  const proven = new ProvenRanges(evidence.proof, checkpoint);
  proven.checkLeaf(index, hashHex(Prefix.logLeaf, evidence.entry));
  if (index > 0) proven.checkLeaf(index - 1, hashHex(Prefix.logLeaf, previous));
  const previousRoot = index > 0 ? decode(Entry, hexToBytes(previous)).stateRoot : log.descriptor.initialStateRoot;
  const entry = tryCall(() => decode(Entry, hexToBytes(evidence.entry)));
  if (!entry) return; // a malformed entry is the violation
  const expectedRoot = entry.write ? await applyWrite(log, entry.write, evidence, previousRoot) : previousRoot;
  check(entry.stateRoot !== expectedRoot, `entry ${index} is valid`);
}

/** Returns the state root after `write`, or undefined if the transition rule forbids it. Throws if a proof is missing or invalid. */
async function applyWrite(log: Log, write: Write, proofs: Infer<typeof InvalidEntry>, stateRoot: Hex): Promise<Hex | undefined> {
  if (proofs.nextPolicy) {
    const latest = proofs.policy ? decodePolicy(proofs.policy.record) : getInitialPolicy(log);
    check(latest && !proofs.nextPolicy.record, "the state proofs do not show the latest owner policy");
    if (proofs.policy) verifyStateProof(proofs.policy, stateRoot, formatPolicyKey(latest.sequence));
    verifyStateProof(proofs.nextPolicy, stateRoot, formatPolicyKey(latest.sequence + 1));
    check(!(await hasOwnerAuthority(log, latest, write)), "the owner policy allows the entry");
    return undefined;
  }
  if (proofs.activation) verifyStateProof(proofs.activation, stateRoot, ACTIVATION_KEY);
  else if (hasFormat2(write.binding) && !hasFormat2(log.getBinding())) {
    check(proofs.key && !proofs.key.record, "the entry has format 2, and no state proof shows the log's format");
    verifyStateProof(proofs.key, stateRoot, ACTIVATION_KEY);
  }
  const isActivation = log.isActivation(write);
  if (!isActivation && !log.acceptsBinding(write, proofs.activation?.record)) return undefined;
  check(proofs.key, "the state proof of the written key is missing");
  verifyStateProof(proofs.key, stateRoot, write.key);
  const registrationKey = getRegistrationKey(write.key);
  if (registrationKey) {
    check(proofs.registration, "the state proof of the registration is missing");
    verifyStateProof(proofs.registration, stateRoot, registrationKey);
  }
  const isValid =
    (isActivation || (write.policy ? write.key !== ACTIVATION_KEY : !findKeyProblem(write.key))) &&
    (hasFormat2(write.binding) || (await hasOwnerAuthority(log, getInitialPolicy(log), write))) &&
    (!write.predecessor || write.predecessor === (proofs.key.record && hashWrite(proofs.key.record))) &&
    (write.policy !== undefined || log.isAuthorized(write, registrationKey ? proofs.registration?.record : undefined)) &&
    followsVersion(write, proofs.key.record?.version ?? 0) &&
    !mayRepeatOperation(write, proofs.key.record) &&
    (await log.isSigned(write));
  return isValid ? computeRootAfter(proofs.key, write) : undefined;
}

async function verifyStaleRead(log: Log, { served, current }: Infer<typeof StaleRead>): Promise<void> {
  await Promise.all([verifyObservation(log, served), verifyObservation(log, current)]);
  const [servedRecord, currentRecord] = [getObservedRecord(served), getObservedRecord(current)];
  const hasLowerVersion = (servedRecord?.version ?? 0) < (currentRecord?.version ?? 0) && served.index >= current.index;
  const hasAnotherRecord =
    servedRecord && servedRecord.version === currentRecord?.version && hashWrite(servedRecord) !== hashWrite(currentRecord);
  check(served.key === current.key && (hasLowerVersion || hasAnotherRecord), "the observations do not contradict each other");
}

async function verifyRollback(log: Log, { view, salt, answer }: Infer<typeof Rollback>): Promise<void> {
  await Promise.all([log.verifyCheckpoint(view), verifyObservation(log, answer)]);
  check(answer.read?.nonce === deriveNonce(salt, view), "the answered nonce is not derived from the view");
  check(answer.checkpoint.size <= view.size, `the answer at size ${answer.checkpoint.size} is later than the view of size ${view.size}`);
}
