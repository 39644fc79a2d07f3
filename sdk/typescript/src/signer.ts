import { createInvalidError, TallyrodError } from "./errors.js";
import { bytesToHex, type Hex, parseLatin1 } from "./protocol/bytes.js";
import { check, describeError } from "./protocol/check.js";
import type { Log } from "./protocol/log.js";
import { verifySignature } from "./protocol/signature.js";
import type { UnsignedWrite, Write } from "./protocol/write.js";

/** Signs writes with a publisher's or the owner's Ed25519 key. */
export interface Signer {
  readonly publicKey: Hex;
  sign(message: Uint8Array<ArrayBuffer>): Promise<Uint8Array>;
}

/** `CryptoKey`, by a name that also exists in a Node.js project without the DOM library. */
type WebCryptoKey = Parameters<typeof crypto.subtle.sign>[1];

/** Returns the signer of a WebCrypto Ed25519 key pair, whose private key may be non-extractable. */
export async function createSigner({ publicKey, privateKey }: Record<"publicKey" | "privateKey", WebCryptoKey>): Promise<Signer> {
  return {
    publicKey: bytesToHex(new Uint8Array(await crypto.subtle.exportKey("raw", publicKey))),
    sign: async (message) => new Uint8Array(await crypto.subtle.sign("Ed25519", privateKey, message)),
  };
}

/** Returns the signer of a PKCS #8 PEM key, the format of `tallyrod keygen`. */
export async function importSigner(pem: string): Promise<Signer> {
  try {
    const base64 = /-----BEGIN PRIVATE KEY-----([^-]+)-----END PRIVATE KEY-----/.exec(pem)?.[1];
    check(base64, 'no PEM block of type "PRIVATE KEY"');
    const privateKey = await crypto.subtle.importKey("pkcs8", parseLatin1(atob(base64)), "Ed25519", true, ["sign"]);
    const { kty, crv, x } = await crypto.subtle.exportKey("jwk", privateKey);
    return await createSigner({
      privateKey,
      publicKey: await crypto.subtle.importKey("jwk", { kty, crv, x }, "Ed25519", true, ["verify"]),
    });
  } catch (error) {
    throw createInvalidError("Ed25519 signing key", error);
  }
}

/** Returns `signer` with errors that have a code. It refuses an invalid signature, with which a stored write would block its key. */
export function wrapSignerErrors(signer: Signer): Signer {
  const { publicKey } = signer;
  const sign = async (message: Uint8Array<ArrayBuffer>) => {
    try {
      const signature = await signer.sign(message.slice());
      check(
        signature.length === 64 && (await verifySignature(publicKey, message, bytesToHex(signature))),
        "it returned an invalid signature",
      );
      return signature;
    } catch (cause) {
      throw new TallyrodError("unavailable", `the signer of key ${publicKey} has failed: ${describeError(cause)}`, { cause });
    }
  };
  return { publicKey, sign };
}

/** Returns `write` with the signature of `signer` for the directory of `log`. It keeps its binding. */
export async function signWrite(signer: Signer, log: Log, write: UnsignedWrite): Promise<Write> {
  return { ...write, signature: bytesToHex(await signer.sign(new Uint8Array(log.buildWriteStatement(write)))) };
}
