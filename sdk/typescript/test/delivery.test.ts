// The delivery of a replaced log's attestation, in virtual time.
import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { Delivery } from "../src/client/delivery.js";
import { acceptCheckpoint } from "../src/client/session.js";
import { ZERO_HASH } from "../src/protocol/bytes.js";
import { getElement } from "../src/protocol/check.js";
import type { FinalState } from "../src/protocol/contract.js";
import { assembleClient, waitForAbort } from "./clients.js";
import { genesis, log } from "./vectors.js";
import { runInVirtualTime } from "./virtual-time.js";

/** Delivers, within the default timeout, an attestation of a log whose nodes are silent and which has `openViewCount` direct views. */
async function deliverAfterMigration(context: TestContext, openViewCount: number): Promise<{ isPosted: boolean; isObsolete: boolean }> {
  let isPosted = false;
  const client = assembleClient(async (request) => {
    if (!request.url.endsWith("/v1/submit")) return waitForAbort(request);
    isPosted = true;
    return { status: 200, body: [] };
  });
  const { network, state } = client;
  const checkpoint = { size: 1, root: "01".repeat(32), signature: "02".repeat(64) };
  await state.update(({ session }) => acceptCheckpoint(session, [], checkpoint, { size: 1, hashes: [] }));
  network.adoptConfigurations([genesis.log, { ...genesis.log, sequence: 1, descriptor: { ...genesis.log.descriptor, generation: 1 } }]);
  const saved = { ...checkpoint, size: 2 };
  const views = Array.from({ length: openViewCount }, () => ({ sender: ZERO_HASH, epoch: 0, checkpoint: saved, resolved: false }));
  const audit = {
    id: log.id,
    openEpoch: 0,
    views,
    aggregators: [],
    commitments: [],
    directReceipts: [],
    progress: { saved, consistentSize: 2 },
  };
  context.mock.method(network, "refreshState", () =>
    Promise.resolve({
      logs: [audit, { id: network.log.id, openEpoch: 2, configurations: [network.configuration] }],
    } as unknown as FinalState),
  );
  const deliver = async (scope: typeof client.scope) => {
    const delivery = new Delivery(client, scope, getElement(state.sealLastWritten(), 0));
    await delivery.run().catch(() => undefined);
    return { isPosted, isObsolete: delivery.isObsolete };
  };
  return client.scope.run(deliver, { timeoutMs: 10_000 });
}

test("a short session posts the attestation of a silent replaced log", (context) =>
  runInVirtualTime(context, async () => assert.deepEqual(await deliverAfterMigration(context, 63), { isPosted: true, isObsolete: false })));

test("an attestation that a replaced log cannot take is given up", (context) =>
  runInVirtualTime(context, async () => assert.deepEqual(await deliverAfterMigration(context, 64), { isPosted: false, isObsolete: true })));
