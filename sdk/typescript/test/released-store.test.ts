// released-store.json has the keys and values that release 0.1.0 left in its store when it was killed while offline.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { listReceiptKeys, State, StoredReceipt } from "../src/client/session.js";
import { Client, MemoryStore, parseGenesis, type Transport, type TransportRequest } from "../src/index.js";
import { sealDirectAttestation } from "../src/protocol/attestation.js";
import { bytesToHex, hexToBytes } from "../src/protocol/bytes.js";
import { getElement } from "../src/protocol/check.js";
import { decode } from "../src/protocol/codec.js";
import { WriteRequest } from "../src/protocol/receipt.js";
import { SeedKey } from "../src/protocol/signature.js";
import { decodeValue } from "./clients.js";
import { waitUntil } from "./devnet.js";

const fixture = JSON.parse(readFileSync(new URL("released-store.json", import.meta.url), "utf8")) as {
  genesisText: string;
  publicKey: string;
  values: Record<string, string>;
};

test("a store of the first release opens with its views, receipts, attestations and writes", async () => {
  const genesis = parseGenesis(fixture.genesisText);
  const store = new MemoryStore();
  const loadValue = async (key: string) => (await store.get(key)) ?? new Uint8Array();
  await store.update("state", () => new Map(Object.entries(fixture.values).map(([key, value]) => [key, hexToBytes(value)])));
  const requests: TransportRequest[] = [];
  const transport: Transport = (request) => (requests.push(request), Promise.resolve({ status: 403, body: [] }));
  const client = await Client.open({ genesis, store, transport });
  assert.deepEqual((await client.listWrites()).map(({ key, state }) => `${key} ${state}`).sort(), [
    "demo/pending pending",
    "demo/receipted receipted",
  ]);
  const resent = decode(WriteRequest, (await waitUntil("the resend", () => requests.find(({ url }) => url.endsWith("write")))).body);
  await assert.rejects(client.close(), { code: "not_covered" });

  const { seed, session, attestations } = decode(State, await loadValue("state"));
  assert.deepEqual([decodeValue(resent.writes[0]?.value), resent.views.sizes], ["second", [session.views[0]?.checkpoint.size]]);
  assert.deepEqual(
    attestations.map(({ attestation }) => [attestation.operations.size, attestation.client === fixture.publicKey]),
    [
      [1, true],
      [2, false],
    ],
  );
  const expectedTransaction = bytesToHex(sealDirectAttestation(genesis.id, getElement(attestations, 0).attestation, new SeedKey(seed)));
  assert.ok(requests.some(({ body }) => bytesToHex(body) === expectedTransaction));
  const receipts = await Promise.all((await listReceiptKeys(store, getElement(attestations, 1).receipts)).map(loadValue));
  assert.deepEqual(
    receipts.map((receipt) => decode(StoredReceipt, receipt).key),
    ["demo/receipted", "demo/absent"],
  );
});
