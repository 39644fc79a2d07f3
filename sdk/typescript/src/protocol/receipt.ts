import { type Hex, ZERO_HASH } from "./bytes.js";
import { check, getElement, splitIntoChunks } from "./check.js";
import { bool, boundedUint, encode, hash, type Infer, list, string, struct, uint, union } from "./codec.js";
import { buildStatement, hashBytes, hashHex, hashKey, hashValue, Prefix } from "./hash.js";
import { Checkpoint, type Log, OptionalEndorsement } from "./log.js";
import { BatchPath, buildBatchPath, type Frontier, narrowProof, ProvenRanges, RangeProof } from "./merkle.js";
import { MAX_READ_KEYS, type Observation, type ReadWitness, verifyReadWitness } from "./observation.js";
import { restoreSharedNodes, StateProof, verifyStateProof } from "./trie.js";
import { describeVersion, Entry, hashEntry, holdsVersion, Key, MAX_KEY_BYTES, MAX_VALUE_BYTES, Value, Write } from "./write.js";

/** Limits of one request or response. */
export const MAX_VIEWS = 16;
export const MAX_REQUEST_KEYS = 1024;
export const MAX_MESSAGE_BYTES = MAX_VALUE_BYTES + (2 << 20);
const MAX_REQUEST_WRITES = 128;

const ZERO_CHECKPOINT: Checkpoint = { size: 0, root: ZERO_HASH, signature: ZERO_HASH + ZERO_HASH };

/** Names the checkpoints that a response must extend. With `holdsPrefix`, the proof omits the range below the first. */
const ViewList = struct({ sizes: list(uint, MAX_VIEWS), holdsPrefix: bool });

/** The `knownVersion` of a query for the record alone. */
export const ANY_VERSION = Number.MAX_SAFE_INTEGER;

/** One key of a read. If `knownVersion` is current or {@link ANY_VERSION}, the server omits the value. */
export const KeyQuery = struct({ key: Key, knownVersion: uint });
export type KeyQuery = Infer<typeof KeyQuery>;

/** Reads several keys at one log position. */
export const ReadRequest = struct({ nonce: hash, queries: list(KeyQuery, MAX_REQUEST_KEYS), views: ViewList });
export type ReadRequest = Infer<typeof ReadRequest>;

const ReadResult = struct({ state: StateProof, endorsement: OptionalEndorsement, value: Value });

/** The receipt of a read. `tick` is the last entry under `checkpoint`. */
export const ReadResponse = struct({
  checkpoint: Checkpoint,
  tick: Entry,
  path: BatchPath,
  proof: RangeProof,
  results: list(ReadResult, MAX_REQUEST_KEYS),
});
export type ReadResponse = Infer<typeof ReadResponse>;

/** Submits writes, which succeed or fail independently. */
export const WriteRequest = struct({ writes: list(struct({ write: Write, value: Value }), MAX_REQUEST_WRITES), views: ViewList });
export type WriteRequest = Infer<typeof WriteRequest>;

/** The entry that holds the write's key and version, or an unsigned refusal. */
const IndexedEntry = struct({ index: uint, entry: Entry });
const WriteResultUnion = union({
  holder: IndexedEntry,
  refusal: struct({ status: boundedUint(599), message: string(16 * MAX_KEY_BYTES) }),
  latest: IndexedEntry,
});

/** `latest` is a later entry of the key than `holder`, which then follows it. Only a write of entry format 2 gets one. */
const WriteResult: typeof WriteResultUnion = {
  write(writer, result) {
    WriteResultUnion.write(writer, result.latest ? { latest: result.latest } : result);
    if (result.latest && result.holder) IndexedEntry.write(writer, result.holder);
  },
  read(reader) {
    const result = WriteResultUnion.read(reader);
    return result.latest ? { ...result, holder: IndexedEntry.read(reader) } : result;
  },
};

/** The receipt of a {@link WriteRequest}. */
export const WriteResponse = struct({ checkpoint: Checkpoint, proof: RangeProof, results: list(WriteResult, MAX_REQUEST_WRITES) });
export type WriteResponse = Infer<typeof WriteResponse>;

/** A checkpoint that later responses must extend. An empty `frontier` makes the server send a full proof. */
export interface View {
  checkpoint: Checkpoint;
  frontier: Hex[];
}

/** The fields that every receipt has. */
export type Receipt = Pick<WriteResponse, "checkpoint" | "proof">;

/** Returns the part of `views`, which ascend by size, that a request carries. */
export function listViews(views: View[]): Infer<typeof ViewList> {
  return { sizes: views.map((view) => view.checkpoint.size), holdsPrefix: Boolean(views[0]?.frontier.length) };
}

/** Returns a read nonce that cannot have existed before `view` was signed. */
export function deriveNonce(salt: Hex, view = ZERO_CHECKPOINT): Hex {
  return hashBytes(buildStatement("nonce", salt, encode(Checkpoint, view)));
}

/** Restores an omitted prefix in `receipt.proof`, and checks that it links every view to the checkpoint. */
function verifyExtension(views: View[], { checkpoint, proof }: Receipt): ProvenRanges {
  const [firstView] = views;
  if (firstView && proof.cuts[0] === firstView.checkpoint.size) proof.hashes.unshift(...firstView.frontier);
  const proven = new ProvenRanges(proof, checkpoint);
  for (const { size, root } of views.map((view) => view.checkpoint)) {
    check(proven.getPrefixRoot(size) === root, `checkpoint of size ${checkpoint.size} is not shown to extend the view of size ${size}`);
  }
  return proven;
}

/** Returns one witness for every {@link MAX_READ_KEYS} keys. Their leaves form a batch, whose root the tick contains. */
function buildWitnesses({ nonce, queries }: ReadRequest, { path }: ReadResponse): ReadWitness[] {
  const chunks = splitIntoChunks(
    queries.map(({ key }) => hashKey(key)),
    MAX_READ_KEYS,
  );
  const leafHashes = chunks.map((keyHashes) => hashHex(Prefix.batchLeaf, nonce, ...keyHashes));
  return chunks.map((keyHashes, index) => ({ nonce, keyHashes, path: buildBatchPath(leafHashes, index, path) }));
}

/** Checks the whole receipt of a request that named `views`, completes its proofs, and returns the frontier of its checkpoint. */
export async function verifyRead(log: Log, views: View[], request: ReadRequest, response: ReadResponse): Promise<Frontier> {
  const { checkpoint, tick, results } = response;
  const witnesses = buildWitnesses(request, response);
  const keyHashes = witnesses.flatMap((witness) => witness.keyHashes);
  // Both proofs are completed before any check, so that a rejected response still gives observations.
  if (results.length > 1 && results.length === keyHashes.length)
    restoreSharedNodes(
      results.map(({ state }) => state),
      keyHashes,
    );
  const proven = verifyExtension(views, response);
  proven.checkLeaf(checkpoint.size - 1, hashEntry(tick));
  for (const witness of witnesses) verifyReadWitness(witness, tick);
  check(results.length === request.queries.length, `response has ${results.length} results; expected ${request.queries.length}`);
  await Promise.all([
    log.verifyCheckpoint(checkpoint),
    ...request.queries.map((query, index) => verifyReadResult(log, query, getElement(results, index), tick.stateRoot)),
  ]);
  return proven.frontier;
}

async function verifyReadResult(
  log: Log,
  query: KeyQuery,
  { state, endorsement, value }: Infer<typeof ReadResult>,
  stateRoot: Hex,
): Promise<void> {
  verifyStateProof(state, stateRoot, query.key);
  const { record } = state;
  if (!record || record.tombstone || [record.version, ANY_VERSION].includes(query.knownVersion)) {
    check(value.length === 0, `response has an unexpected value for key ${JSON.stringify(query.key)}`);
  } else {
    check(
      (await hashValue(value)) === record.valueHash,
      `value of key ${JSON.stringify(query.key)} does not match the hash in version ${record.version}`,
    );
  }
  if (record) await log.verifyRecord(record, endorsement);
}

/** Returns what `response`, whose proof is complete, shows about each queried key. */
export function observeRead(request: ReadRequest, response: ReadResponse): Observation[] {
  const { checkpoint, tick: entry, results } = response;
  const proof = narrowProof(response.proof, checkpoint, checkpoint.size - 1);
  const witnesses = buildWitnesses(request, response);
  return request.queries.slice(0, results.length).map(({ key }, index) => ({
    checkpoint,
    index: checkpoint.size - 1,
    entry,
    proof,
    key,
    state: results[index]?.state,
    read: witnesses[Math.floor(index / MAX_READ_KEYS)],
  }));
}

/** Is {@link verifyRead} for writes. */
export async function verifyWrite(log: Log, views: View[], request: WriteRequest, response: WriteResponse): Promise<Frontier> {
  const { checkpoint, results } = response;
  const proven = verifyExtension(views, response);
  check(results.length === request.writes.length, `response has ${results.length} results; expected ${request.writes.length}`);
  for (const [index, { holder, latest }] of results.entries()) {
    if (!holder) continue;
    const { key, version } = getElement(request.writes, index).write;
    check(
      holder.entry.write?.key === key && holdsVersion(holder.entry.write, version),
      `receipt does not hold ${describeVersion({ key, version })}`,
    );
    proven.checkLeaf(holder.index, hashEntry(holder.entry));
    if (!latest) continue;
    check(
      latest.entry.write?.key === key && latest.entry.write.version > version,
      `the latest entry is not above ${describeVersion({ key, version })}`,
    );
    proven.checkLeaf(latest.index, hashEntry(latest.entry));
  }
  await log.verifyCheckpoint(checkpoint);
  return proven.frontier;
}
