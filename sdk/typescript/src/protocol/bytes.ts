import { etc } from "@noble/ed25519";

export const { bytesToHex, concatBytes, hexToBytes } = etc;

/** Lowercase hexadecimal. Hashes, keys and signatures have this form, so `===` compares them. */
export type Hex = string;

/** The hash of an empty subtree, and the value hash of a tombstone. */
export const ZERO_HASH: Hex = "00".repeat(32);

const encoder = new TextEncoder();
const decoder = new TextDecoder("utf-8", { ignoreBOM: true });

// A dishonest server can sign a key that is not UTF-8, and evidence must keep
// its bytes. Each invalid byte B is represented as the lone surrogate U+DC00 + B.
const ESCAPE_OFFSET = 0xdc00;
const ESCAPED_BYTE = /([\udc80-\udcff])/u;
const SEQUENCE_OR_INVALID_BYTE =
  /(?:[\xc2-\xdf]|\xe0[\xa0-\xbf]|[\xe1-\xec\xee\xef][\x80-\xbf]|\xed[\x80-\x9f]|(?:\xf0[\x90-\xbf]|[\xf1-\xf3][\x80-\xbf]|\xf4[\x80-\x8f])[\x80-\xbf])[\x80-\xbf]|[\x80-\xff]/g;

/** Returns a string with one character for each byte. */
export function formatLatin1(bytes: Uint8Array): string {
  return Array.from(bytes, (byte) => String.fromCharCode(byte)).join("");
}

/** Is the inverse of {@link formatLatin1}. */
export function parseLatin1(text: string): Uint8Array<ArrayBuffer> {
  return Uint8Array.from(text, (character) => character.charCodeAt(0));
}

/** Decodes UTF-8 so that {@link encodeText} restores any invalid byte. */
export function decodeText(bytes: Uint8Array): string {
  const text = decoder.decode(bytes);
  if (!text.includes("\ufffd")) return text;
  return formatLatin1(bytes).replace(SEQUENCE_OR_INVALID_BYTE, (match) =>
    match.length > 1 ? decoder.decode(parseLatin1(match)) : String.fromCharCode(ESCAPE_OFFSET + match.charCodeAt(0)),
  );
}

/** Is the inverse of {@link decodeText}. */
export function encodeText(text: string): Uint8Array {
  if (!ESCAPED_BYTE.test(text)) return encoder.encode(text);
  const parts = text.split(ESCAPED_BYTE);
  return Uint8Array.from(parts.flatMap((part, index) => (index % 2 ? part.charCodeAt(0) - ESCAPE_OFFSET : [...encoder.encode(part)])));
}

/** Returns bit `index` of `bytes`, counted from the most significant. */
export function getBit(bytes: Uint8Array, index: number): number {
  return ((bytes[index >> 3] ?? 0) >> (7 - (index & 7))) & 1;
}

/** Returns `byteCount` cryptographically random bytes. */
export function generateRandomHex(byteCount: number): Hex {
  return bytesToHex(crypto.getRandomValues(new Uint8Array(byteCount)));
}
