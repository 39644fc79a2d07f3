import { encodeText, type Hex, ZERO_HASH } from "./bytes.js";
import { check } from "./check.js";
import {
  boundedUint,
  bytes,
  type Codec,
  conditional,
  encode,
  fixed,
  hash,
  hexBytes,
  type Infer,
  merge,
  optional,
  publicKey,
  refine,
  signature,
  string,
  struct,
  uint,
  versioned,
} from "./codec.js";
import { hashBytes, hashLeaf } from "./hash.js";
import type { Reader, Writer } from "./stream.js";

/** Size limits of keys and values. */
export const MAX_KEY_BYTES = 1024;
export const MAX_VALUE_BYTES = 16 << 20;

export const REGISTRATION_PREFIX = "_publishers/";

/** Layouts of a key, a value and an operation ID. */
export const Key = string(MAX_KEY_BYTES);
export const Value = bytes(MAX_VALUE_BYTES);
export const OperationId = fixed(16);

/** The number that distinguishes the writes of a successor log from those of any other log. */
export const WriteNonce = refine(uint, (nonce: number) => nonce > 0, "write nonce is 0; expected at least 1");

/** Restricts a write to the entries of one log. `originGeneration` is the generation for which it was first signed, or 0 if that log had no nonce. */
export const Binding = struct({ nonce: WriteNonce, originGeneration: uint });
export type Binding = Infer<typeof Binding>;

/** A write nonce above this number has entry format 2. */
export const FORMAT_2_NONCE_FLAG = 2 ** 52;

/** The key of the record that activates entry format 2. */
export const ACTIVATION_KEY = "\0format";

/** Reports whether a write with `binding` has entry format 2, and so may name a predecessor. */
export function hasFormat2(binding: Binding | undefined): boolean {
  return (binding?.nonce ?? 0) > FORMAT_2_NONCE_FLAG;
}

/** The record that a write must replace, and the number of consecutive puts that this pins. */
export interface ChainLink {
  predecessor?: Hex;
  chainDepth?: number;
}

/** Encodes the link of a write that has a predecessor. */
export function writeChainLink(writer: Writer, { predecessor, chainDepth }: ChainLink): void {
  if (!predecessor) return;
  hash.write(writer, predecessor);
  uint.write(writer, chainDepth ?? 0);
}

/** Decodes a link, or throws if a write with `binding` cannot have it. */
export function readChainLink(reader: Reader, binding: Binding | undefined): ChainLink {
  const predecessor = hash.read(reader);
  check(predecessor !== ZERO_HASH && hasFormat2(binding), `predecessor is ${predecessor}; expected a nonzero hash and entry format 2`);
  const chainDepth = uint.read(reader);
  return chainDepth ? { predecessor, chainDepth } : { predecessor };
}

/** Returns the link that restricts a write to replacing `previous`. */
export function createChainLink(previous: Write): ChainLink {
  return { predecessor: hashWrite(previous), ...(!previous.tombstone && { chainDepth: (previous.chainDepth ?? 0) + 1 }) };
}

const TOMBSTONE_FLAG = 1;
const BINDING_FLAG = 2;
const PREDECESSOR_FLAG = 4;
const FORCED_FLAG = 8;
const POLICY_FLAG = 16;
const WriteFlags = boundedUint(TOMBSTONE_FLAG | BINDING_FLAG | POLICY_FLAG);
const EncodedPolicy = refine(hexBytes(1760), (policy: Hex) => policy !== "", "write has an empty owner policy");

/** The flags of a write, and the fields that depend on them. */
const FlaggedFields: Codec<
  ChainLink & { tombstone: boolean; binding?: Binding; forced?: true; maxChainStart?: number; policy?: Hex; valueHash: Hex }
> = {
  write(writer, fields) {
    const { tombstone, binding, predecessor, forced, maxChainStart, policy, valueHash } = fields;
    WriteFlags.write(
      writer,
      (tombstone ? TOMBSTONE_FLAG : 0) |
        (binding ? BINDING_FLAG : 0) |
        (predecessor ? PREDECESSOR_FLAG : 0) |
        (forced ? FORCED_FLAG : 0) |
        (policy ? POLICY_FLAG : 0),
    );
    if (binding) Binding.write(writer, binding);
    writeChainLink(writer, fields);
    if (forced) uint.write(writer, maxChainStart ?? 0);
    if (policy) EncodedPolicy.write(writer, policy);
    if (!tombstone) hash.write(writer, valueHash);
  },
  read(reader) {
    const flags = WriteFlags.read(reader);
    const tombstone = (flags & TOMBSTONE_FLAG) > 0;
    const bound = flags & BINDING_FLAG ? { binding: Binding.read(reader) } : {};
    const chained = flags & PREDECESSOR_FLAG ? readChainLink(reader, bound.binding) : {};
    const maxChainStart = flags & FORCED_FLAG && uint.read(reader);
    const forced = flags & FORCED_FLAG ? { forced: true as const, ...(maxChainStart > 0 && { maxChainStart }) } : {};
    const policy = flags & POLICY_FLAG ? { policy: EncodedPolicy.read(reader) } : {};
    check(
      flags < FORCED_FLAG || (tombstone && hasFormat2(bound.binding) && !chained.predecessor),
      `write has flags ${flags}; expected a tombstone of entry format 2`,
    );
    return { tombstone, ...bound, ...chained, ...forced, ...policy, valueHash: tombstone ? ZERO_HASH : hash.read(reader) };
  },
};

/** The signed fields of a {@link Write}. */
export const UnsignedWrite = merge(
  merge(struct({ key: Key, version: uint }), FlaggedFields),
  struct({ registrationVersion: uint, operationId: OperationId, signer: publicKey }),
);
export type UnsignedWrite = Infer<typeof UnsignedWrite>;

const SignedWrite = merge(UnsignedWrite, struct({ signature }));

/** A signed change to one key. A key's latest write is its record. The server sets `replacedVersion` in a forced deletion. */
export const Write: Codec<Infer<typeof SignedWrite> & { replacedVersion?: number }> = {
  write(writer, write) {
    SignedWrite.write(writer, write);
    if (write.forced) uint.write(writer, write.replacedVersion ?? 0);
  },
  read(reader) {
    const write = SignedWrite.read(reader);
    const replacedVersion = write.forced && uint.read(reader);
    return replacedVersion ? { ...write, replacedVersion } : write;
  },
};
export type Write = Infer<typeof Write>;

/** Bounds the difference between the version of a forced deletion and that of the record that it replaces. */
export const MAX_FORCED_SKIP = 2 ** 20;

/** Returns the version of the record that `write` has replaced. */
export function getPreviousVersion(write: Write): number {
  return write.forced ? (write.replacedVersion ?? 0) : write.version - 1;
}

/** Reports whether the entry of `write` has taken or skipped `version`, so that no other write of the log has it. */
export function holdsVersion(write: Write, version: number): boolean {
  return version === write.version || (getPreviousVersion(write) < version && version < write.version);
}

/** Reports whether the versions of `write` let it replace a record of `currentVersion`. */
export function followsVersion(write: Write, currentVersion: number): boolean {
  const canSkip = currentVersion > 0 && currentVersion < write.version && write.version - currentVersion <= MAX_FORCED_SKIP;
  return getPreviousVersion(write) === currentVersion && (!write.forced || canSkip);
}

/** Reports whether `write` is a forced deletion whose operation may be `current`, or lie below the chain of `current`. */
export function mayRepeatOperation({ maxChainStart, operationId }: Write, current: Write | undefined): boolean {
  if (!maxChainStart || !current) return false;
  return current.operationId === operationId || current.version - (current.chainDepth ?? 0) > maxChainStart;
}

/** One leaf of the log: a write, or a tick if `write` is undefined. */
export const Entry = versioned(
  struct({ timestampMs: uint, stateRoot: hash, write: optional(Write), readsRoot: conditional((entry) => !entry.write, hash, ZERO_HASH) }),
);
export type Entry = Infer<typeof Entry>;

/** Returns the record hash that the state trie stores. */
export function hashWrite(write: Write): Hex {
  return hashBytes(encode(Write, write));
}

/** Returns the RFC 6962 hash of `entry`. */
export function hashEntry(entry: Entry): Hex {
  return hashLeaf(encode(Entry, entry));
}

/** Names a version of a key in a message. */
export function describeVersion({ key, version }: Pick<Write, "key" | "version">): string {
  return `key ${JSON.stringify(key)} version ${version}`;
}

/** Returns why `key` is not 1 to {@link MAX_KEY_BYTES} bytes of UTF-8 without ASCII control characters, or undefined if it is. */
export function findKeyProblem(key: string): string | undefined {
  if (typeof key !== "string") return `key has type ${typeof key}; expected a string`;
  const byteCount = encodeText(key).length;
  if (byteCount === 0 || byteCount > MAX_KEY_BYTES) return `key has ${byteCount} bytes; expected 1 to ${MAX_KEY_BYTES}`;
  return /[^ -~\x80-\u{10ffff}]|\p{Surrogate}/u.test(key)
    ? `key ${JSON.stringify(key)} is not UTF-8 text without control characters`
    : undefined;
}

/** Returns the key under which the publisher of `key` is registered, or undefined if only the owner may write it. */
export function getRegistrationKey(key: string): string | undefined {
  const slashIndex = key.indexOf("/");
  return slashIndex > 0 && !key.startsWith(REGISTRATION_PREFIX) ? REGISTRATION_PREFIX + key.slice(0, slashIndex) : undefined;
}
