import { check } from "./check.js";
import { hash, type Infer, list, optional, struct, uint } from "./codec.js";
import { hashHex, hashKey, Prefix } from "./hash.js";
import { Checkpoint, type Log } from "./log.js";
import { BatchPath, computeBatchRoot, MAX_BATCH_DEPTH, ProvenRanges, RangeProof } from "./merkle.js";
import { StateProof, verifyStateProof } from "./trie.js";
import { Entry, hashEntry, Key, type Write } from "./write.js";

/** The number of keys in one leaf of a read request. */
export const MAX_READ_KEYS = 64;

/** Shows that a tick answered a read request. */
export const ReadWitness = struct({ nonce: hash, keyHashes: list(hash, MAX_READ_KEYS), path: BatchPath });
export type ReadWitness = Infer<typeof ReadWitness>;

/** The server's signed statement of a key's record after the entry at `index`. Without `state`, that entry is a write of the key. */
export const Observation = struct({
  checkpoint: Checkpoint,
  index: uint,
  entry: Entry,
  proof: RangeProof,
  key: Key,
  state: optional(StateProof),
  read: optional(ReadWitness),
});
export type Observation = Infer<typeof Observation>;

/** Returns the observed record, or undefined if the key is shown as never written. */
export function getObservedRecord(observation: Observation): Write | undefined {
  return observation.state ? observation.state.record : observation.entry.write;
}

/** Throws unless `tick` contains the read request of `witness`. */
export function verifyReadWitness({ nonce, keyHashes, path }: ReadWitness, tick: Entry): void {
  // An observation with a longer path would not decode, so it could not become evidence.
  check(path.siblings.length <= MAX_BATCH_DEPTH, `batch path has ${path.siblings.length} siblings; the limit is ${MAX_BATCH_DEPTH}`);
  const readsRoot = computeBatchRoot(path, hashHex(Prefix.batchLeaf, nonce, ...keyHashes));
  check(!tick.write && readsRoot === tick.readsRoot, "entry is not a tick that contains this read request");
}

/** Checks the signature and every proof of an observation. */
export async function verifyObservation(log: Log, { checkpoint, index, entry, proof, key, state, read }: Observation): Promise<void> {
  await log.verifyCheckpoint(checkpoint);
  new ProvenRanges(proof, checkpoint).checkLeaf(index, hashEntry(entry));
  if (state) verifyStateProof(state, entry.stateRoot, key);
  else check(entry.write?.key === key, `observation has neither a write nor a state proof of key ${JSON.stringify(key)}`);
  if (read) {
    check(read.keyHashes.includes(hashKey(key)), "observed read request does not name the observed key");
    verifyReadWitness(read, entry);
  }
}
