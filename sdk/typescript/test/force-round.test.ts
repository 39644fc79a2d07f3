// How long a round of forcing waits for a silent member.
import assert from "node:assert/strict";
import { test } from "node:test";
import { askMembers } from "../src/client/forced.js";
import type { Network } from "../src/client/network.js";
import { Scope } from "../src/concurrency/scope.js";
import { ZERO_HASH } from "../src/protocol/bytes.js";
import { encode } from "../src/protocol/codec.js";
import { Cosigners } from "../src/protocol/confirmation.js";
import { ForceResponse } from "../src/protocol/forced.js";
import { FORMAT_2_NONCE_FLAG } from "../src/protocol/write.js";
import { RoundTrip } from "../src/routing/round-trip.js";
import { runInVirtualTime } from "./virtual-time.js";

for (const [versions, maxDurationMs] of [
  [[1, 1, 1], 100],
  [[2, 1, 2], 100],
  [[1, 2, 1], 1100],
] as const) {
  test(`a query with the claims ${versions.join()} and an inflated round trip ends within ${maxDurationMs} ms`, (context) =>
    runInVirtualTime(context, async () => {
      context.mock.method(Cosigners.prototype, "verifyForceResponse", () => Promise.resolve());
      const roundTrip = new RoundTrip();
      roundTrip.addSample(2000);
      const claims = { registrationVersion: 1, writeNonce: FORMAT_2_NONCE_FLAG + 1, isTombstone: false, hasOperation: false };
      const callNode = async (scope: Scope, { version }: { version?: number }) => {
        await scope.sleep(version ? 10 : 60_000);
        const signed = { configurationSequence: 0, signature: ZERO_HASH.repeat(2) };
        return encode(ForceResponse, { ...claims, ...signed, version: version ?? 0, isAcknowledged: false });
      };
      const network = {
        log: { id: ZERO_HASH },
        genesis: { id: ZERO_HASH },
        nodes: { roundTrip, callNode },
        prefetchStatus: () => undefined,
        listConfigurations: () => [{ sequence: 0, aggregatorGroups: [[...versions.map((version) => ({ version })), {}]] }],
      } as unknown as Network;
      const [operationId, startedAt] = [ZERO_HASH.slice(32), Date.now()];
      const round = { deletionId: operationId, logId: ZERO_HASH, key: "demo/a", version: 0, operationId };
      assert.equal((await askMembers(network, new Scope(), round, 0)).claims.length, 3);
      assert.ok(Date.now() - startedAt <= maxDurationMs, `the round has taken ${Date.now() - startedAt} ms`);
      assert.ok(maxDurationMs < 1000 || Date.now() - startedAt >= 1000, "the round has not waited for the fourth member");
    }));
}
