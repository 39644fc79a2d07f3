import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, concatBytes, encodeText, type Hex, hexToBytes } from "./bytes.js";

/** The first byte of a tree hash's input, which separates the node types. */
export const enum Prefix {
  logLeaf = "00",
  logNode = "01",
  trieLeaf = "02",
  trieNode = "03",
  batchLeaf = "04",
  batchNode = "05",
}

/** From this size, WebCrypto's speed outweighs the cost of its asynchronous call. */
const MIN_NATIVE_HASH_BYTES = 8192;

/** Returns the SHA-256 of `data`. */
export function hashBytes(data: Uint8Array): Hex {
  return bytesToHex(sha256(data));
}

/** Returns the SHA-256 of the concatenation of `parts`. */
export function hashHex(...parts: Hex[]): Hex {
  return hashBytes(hexToBytes(parts.join("")));
}

/** Is {@link hashBytes} for data that may be large. It does not block the event loop. */
export async function hashValue(value: Uint8Array): Promise<Hex> {
  if (value.length < MIN_NATIVE_HASH_BYTES) return hashBytes(value);
  return bytesToHex(new Uint8Array(await crypto.subtle.digest("SHA-256", value as Uint8Array<ArrayBuffer>)));
}

/** Returns the RFC 6962 hash of a leaf. */
export function hashLeaf(data: Uint8Array): Hex {
  return hashBytes(concatBytes(hexToBytes(Prefix.logLeaf), data));
}

/** Returns the position of `key` in the state trie. */
export function hashKey(key: string): Hex {
  return hashBytes(encodeText(key));
}

/** Returns the bytes that are signed or hashed for `purpose`. A part is an encoded value or a hash. */
export function buildStatement(purpose: string, ...parts: (Uint8Array | Hex)[]): Uint8Array {
  return concatBytes(encodeText(`tallyrod/1/${purpose}\0`), ...parts.map((part) => (typeof part === "string" ? hexToBytes(part) : part)));
}
