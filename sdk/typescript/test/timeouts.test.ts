// Every call ends at its default timeout, in virtual time.
import assert from "node:assert/strict";
import { test } from "node:test";
import { Client, MemoryStore } from "../src/index.js";
import { waitForAbort } from "./clients.js";
import { genesis } from "./vectors.js";
import { runInVirtualTime } from "./virtual-time.js";

const waitForEver = () => new Promise<never>(() => undefined);

for (const blocked of ["network", "store", "signer"]) {
  test(`concurrent calls end after 10 s if the ${blocked} never answers`, (context) =>
    runInVirtualTime(context, async () => {
      const store = new MemoryStore();
      const signer = {
        publicKey: genesis.log.descriptor.owner,
        sign: blocked === "signer" ? waitForEver : () => Promise.resolve(new Uint8Array(64)),
      };
      const client = await Client.open({ genesis, store, signer, transport: waitForAbort });
      if (blocked === "store") for (const method of ["get", "listKeys", "update"] as const) context.mock.method(store, method, waitForEver);
      const calls: Promise<unknown>[] = [
        client.get("key"),
        client.put("key", "1", { expectedVersion: 0 }),
        client.put("key", "2"),
        client.delete("key"),
      ];
      if (blocked === "store") calls.push(client.listWrites(), client.checkViolation(), client.attest());
      const endTimes = await Promise.all(calls.map((call) => assert.rejects(call, /timeout after 10000 ms/).then(() => Date.now())));
      assert.deepEqual(new Set(endTimes), new Set([10_000]));
      await client.close().catch(() => undefined);
      assert.ok(Date.now() <= 22_000);
    }));
}
