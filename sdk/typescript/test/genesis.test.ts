import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { decodeGenesis } from "../src/protocol/genesis.js";

test("a genesis file may have a server without a key, but none with a key of small order", () => {
  const text = readFileSync(new URL("../../../client/testdata/released/genesis.json", import.meta.url), "utf8");
  const file = JSON.parse(text) as { log: object };
  const decodeWithServer = (fields: object) =>
    decodeGenesis(JSON.stringify({ ...file, log: { ...file.log, servers: [{ url: "https://server.example", ...fields }] } }));
  assert.equal(decodeWithServer({}).log.servers.length, 1);
  assert.throws(() => decodeWithServer({ public_key: "01".padEnd(64, "0") }), /order/);
});
