import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { hexToBytes, ZERO_HASH } from "../src/protocol/bytes.js";
import { type Codec, decode, encode } from "../src/protocol/codec.js";
import { hashHex } from "../src/protocol/hash.js";
import { Log, LogDescriptor, OptionalEndorsement } from "../src/protocol/log.js";
import { Write } from "../src/protocol/write.js";
import { createSigner, signWrite } from "../src/signer.js";

const FORMATS = readFileSync(new URL("../../../protocol/testdata/formats.txt", import.meta.url), "utf8");

/** Decodes the bytes from `start` to `end` of a sample that the Go package pins. */
function decodeSample<T>(codec: Codec<T>, name: string, start?: number, end?: number): T {
  const encoded = hexToBytes(new RegExp(`^${name}: (\\w+)`, "m").exec(FORMATS)?.[1] ?? "").slice(start, end);
  const sample = decode(codec, encoded);
  assert.deepEqual(encode(codec, sample), encoded);
  return sample;
}

test("bindings have the layouts of the Go package", () => {
  const { binding } = decodeSample(Write, "bound write");
  assert.deepEqual(binding, { nonce: 12864, originGeneration: 1121 });
  assert.deepEqual(decodeSample(OptionalEndorsement, "bound endorsement", 3, -1)?.binding, binding);
  assert.equal(decodeSample(LogDescriptor, "bound log descriptor").writeNonce, 300);
});

test("a later log verifies the record of a bound write, and refuses it as an entry", async () => {
  const signer = await createSigner(await crypto.subtle.generateKey({ name: "Ed25519" }, false, ["sign", "verify"]));
  const log = new Log({ ...decodeSample(LogDescriptor, "bound log descriptor"), owner: signer.publicKey });
  const fields = { version: 1, tombstone: false, operationId: "01".repeat(16), signer: signer.publicKey };
  const createWrite = (key: string, valueHash: string, registrationVersion: number) =>
    signWrite(signer, log, { ...fields, key, valueHash, registrationVersion, binding: log.getBinding() });
  const registration = await createWrite("_publishers/demo", hashHex(signer.publicKey), 0);
  const write = await createWrite("demo/key", ZERO_HASH, 1);
  const successor = new Log({ ...log.descriptor, writeNonce: 301 });
  const endorsement = decode(OptionalEndorsement, encode(OptionalEndorsement, registration));
  await successor.verifyRecord(write, endorsement);
  assert.deepEqual([log.acceptsBinding(write), successor.acceptsBinding(write)], [true, false]);
  await assert.rejects(successor.verifyRecord({ ...write, binding: successor.getBinding() }, endorsement));
});
