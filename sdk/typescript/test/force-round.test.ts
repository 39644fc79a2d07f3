// How long a round of forcing waits for the members.
import assert from "node:assert/strict";
import { test } from "node:test";
import { askMembers, type AskMembers, forceDeletions } from "../src/client/forced.js";
import type { Network } from "../src/client/network.js";
import { runDetached, Scope } from "../src/concurrency/scope.js";
import { ZERO_HASH } from "../src/protocol/bytes.js";
import { encode } from "../src/protocol/codec.js";
import { Cosigners } from "../src/protocol/confirmation.js";
import { ForceResponse } from "../src/protocol/forced.js";
import { FORMAT_2_NONCE_FLAG } from "../src/protocol/write.js";
import { Model } from "./outbox-model.js";
import { runInVirtualTime, sleep } from "./virtual-time.js";

for (const [versions, maxDurationMs, isDetached] of [
  [[1, 1, 1], 100, true],
  [[2, 1, 2], 100, false],
  [[1, 2, 1], 1100, false],
  [[1, 2, 1], 2850, true],
  [[0, 1, 0], 2850, false],
] as const) {
  test(`a query with the claims ${versions.join()} and a silent member ends within ${maxDurationMs} ms`, (context) =>
    runInVirtualTime(context, async () => {
      context.mock.method(Cosigners.prototype, "verifyForceResponse", () => Promise.resolve());
      const claims = { registrationVersion: 1, writeNonce: FORMAT_2_NONCE_FLAG + 1, isTombstone: false, hasOperation: false };
      const callNode = async (scope: Scope, { version }: { version?: number }) => {
        await scope.sleep(version === undefined ? 60_000 : 10);
        const signed = { configurationSequence: 0, signature: ZERO_HASH.repeat(2) };
        return encode(ForceResponse, { ...claims, ...signed, version: version ?? 0, isAcknowledged: false });
      };
      const network = {
        log: { id: ZERO_HASH },
        genesis: { id: ZERO_HASH },
        nodes: { callNode },
        prefetchStatus: () => undefined,
        listConfigurations: () => [{ sequence: 0, aggregatorGroups: [[...versions.map((version) => ({ version })), {}]] }],
      } as unknown as Network;
      const [operationId, startedAt] = [ZERO_HASH.slice(32), Date.now()];
      const round = { deletionId: operationId, logId: ZERO_HASH, key: "demo/a", version: 0, operationId, isDetached };
      assert.equal((await askMembers(network, new Scope(), round, 0, 4000)).claims.length, 3);
      assert.ok(Date.now() - startedAt <= maxDurationMs, `the round has taken ${Date.now() - startedAt} ms`);
      assert.ok(Date.now() - startedAt >= maxDurationMs - 100, "the round has not waited for the fourth member");
    }));
}

test("the timeout of a round doubles while no quorum responds", (context) =>
  runInVirtualTime(context, async () => {
    const model = new Model(0);
    const provider = Object.assign(model.provider, {
      isHealthy: true,
      hasNonces: true,
      hasFormat2: true,
      outageEndsAt: Date.now() + 60_000,
    });
    const timeoutsMs: number[] = [];
    const claim = { version: 0, registrationVersion: 1, writeNonce: 0, isTombstone: false, hasOperation: false, isAcknowledged: false };
    const tab = model.openTab(false, provider.publisherKey, false);
    const ask = (...[, , , timeoutMs]: Parameters<AskMembers>) =>
      Promise.resolve({ claims: timeoutsMs.push(timeoutMs) > 4 ? [claim, claim, claim] : [], quorum: 3 });
    runDetached(forceDeletions(tab.context, tab.outbox, tab.sender, ask, assert.ifError));
    runDetached(tab.publisher.applyMutation({ scope: tab.scope, policy: "require", isWrite: true }, { key: "demo/a" }));
    await sleep(10_000);
    model.closeTabs();
    assert.deepEqual(timeoutsMs.slice(0, 6), [4000, 8000, 16_000, 16_000, 16_000, 4000]);
  }));
