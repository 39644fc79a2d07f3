import assert from "node:assert/strict";
import { readFile, writeFile } from "node:fs/promises";
import { after, test } from "node:test";
import { verifyValueProof } from "../src/index.js";
import { Devnet } from "./devnet.js";

const devnet = await Devnet.start();
after(() => devnet.stop());

test("a proof from the command shows only its key, value and age", async () => {
  const expected = { key: "demo/manifest", value: new TextEncoder().encode("value"), maxAgeMs: 3_600_000 };
  await writeFile(devnet.getPath("value"), expected.value);
  await devnet.runCommand(["put", expected.key, devnet.getPath("value")]);
  await devnet.runCommand(["get", expected.key, "--proof", devnet.getPath("proof")]);
  const proof = new Uint8Array(await readFile(devnet.getPath("proof")));
  const proven = await verifyValueProof(devnet.genesis, proof, expected);
  assert.equal(proven.version, 1);
  for (const change of [{ key: "demo/other" }, { value: new Uint8Array(1) }, { maxAgeMs: 1 }]) {
    await assert.rejects(verifyValueProof(devnet.genesis, proof, { ...expected, ...change }), { code: "invalid" });
  }
  for (let index = 0; index < proof.length; index += 37) {
    const altered = proof.map((byte, position) => (position === index ? byte ^ 1 : byte));
    await assert.rejects(verifyValueProof(devnet.genesis, altered, expected), { code: "invalid" }, `byte ${index}`);
  }
});
