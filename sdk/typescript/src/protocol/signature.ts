import * as ed25519 from "@noble/ed25519";
import { sha512 } from "@noble/hashes/sha2.js";
import { BoundedMap } from "./bounded-map.js";
import { bytesToHex, type Hex, hexToBytes } from "./bytes.js";
import { check, tryCall } from "./check.js";
import { hashBytes } from "./hash.js";

ed25519.hashes.sha512 = sha512;

const nativeKeys = new BoundedMap<Hex, Promise<CryptoKey>>(256);
const validSignatures = new BoundedMap<string, true>(1024);

/** Reports whether `signature` is valid for `message` under ZIP-215, the rule that every Tallyrod party applies. */
export async function verifySignature(publicKey: Hex, message: Uint8Array, signature: Hex): Promise<boolean> {
  const cacheKey = publicKey + signature + hashBytes(message);
  if (validSignatures.has(cacheKey)) return true;
  const signatureBytes = hexToBytes(signature);
  const isValid =
    (await verifyNatively(publicKey, message, signatureBytes).catch(() => false)) ||
    ed25519.verify(signatureBytes, message, hexToBytes(publicKey), { zip215: true });
  if (isValid) validSignatures.set(cacheKey, true);
  return isValid;
}

// With a reduced scalar, every signature that satisfies WebCrypto's equation also
// satisfies ZIP-215's. So only its acceptance is used; noble decides everything else.
async function verifyNatively(publicKey: Hex, message: Uint8Array, signature: Uint8Array<ArrayBuffer>): Promise<boolean> {
  const isScalarBelow2To252 = (signature[63] ?? 0xff) < 0x10;
  const key = nativeKeys.get(publicKey) ?? crypto.subtle.importKey("raw", hexToBytes(publicKey), "Ed25519", false, ["verify"]);
  nativeKeys.set(publicKey, key);
  return (await crypto.subtle.verify("Ed25519", await key, signature, message as Uint8Array<ArrayBuffer>)) && isScalarBelow2To252;
}

/** Rejects a key of small order, for which anyone can forge a ZIP-215 signature. */
export function validatePublicKey(publicKey: Hex): void {
  const point = tryCall(() => ed25519.Point.fromHex(publicKey, true));
  check(point?.isSmallOrder() === false, `public key ${publicKey} is not an Ed25519 point of large order`);
}

/** An Ed25519 key that signs synchronously, as a `pagehide` handler must. */
export class SeedKey {
  #publicKey: Hex | undefined;

  constructor(readonly seed: Hex) {}

  /** The public key. Its first use builds noble's tables, so it is not computed earlier. */
  get publicKey(): Hex {
    return (this.#publicKey ??= bytesToHex(ed25519.getPublicKey(hexToBytes(this.seed))));
  }

  /** Returns the deterministic signature of `message`. */
  sign(message: Uint8Array): Hex {
    return bytesToHex(ed25519.sign(message, hexToBytes(this.seed)));
  }
}
