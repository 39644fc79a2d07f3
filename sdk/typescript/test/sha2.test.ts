import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { test } from "node:test";
import { bytesToHex } from "../src/protocol/bytes.js";
import { sha256, sha512 } from "../src/protocol/sha2.js";

test("SHA-256 and SHA-512 agree with OpenSSL at every padding length, and on long inputs", () => {
  const source = createHash("shake256", { outputLength: 70_001 }).update("seed").digest();
  for (const length of [...Array(600).keys(), 8191, 8192, 70_000]) {
    const data = source.subarray(length % 2, (length % 2) + length);
    for (const [name, computeHash] of Object.entries({ sha256, sha512 })) {
      assert.equal(bytesToHex(computeHash(data)), createHash(name).update(data).digest("hex"), `${name} of ${length} bytes`);
    }
  }
});
