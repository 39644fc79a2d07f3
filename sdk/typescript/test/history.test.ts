// When an entry counts as missing, in virtual time.
import assert from "node:assert/strict";
import { test } from "node:test";
import { History } from "../src/client/history.js";
import type { Network } from "../src/client/network.js";
import { Scope } from "../src/concurrency/scope.js";
import { ZERO_HASH } from "../src/protocol/bytes.js";
import { Nodes } from "../src/routing/nodes.js";
import { runInVirtualTime } from "./virtual-time.js";

function createEndpoints(role: string, count: number) {
  return Array.from({ length: count }, (_, index) => ({ url: `mock:${role}${index}`, publicKey: `${role}${index}`.padEnd(64, "0") }));
}

for (const claimCount of [0, 1, 2, 3]) {
  test(`an entry is missing only if a quorum of aggregators lacks it, with ${claimCount} claims and silence`, (context) =>
    runInVirtualTime(context, async () => {
      const [aggregators, servers] = [createEndpoints("a", 4), createEndpoints("b", 5)];
      const nodes = new Nodes(({ url }) => {
        const isSilent = aggregators.slice(claimCount).some((member) => url.startsWith(member.url));
        return isSilent ? new Promise(() => undefined) : Promise.resolve({ status: 410, body: [] });
      }, {});
      const network = {
        nodes,
        log: { id: ZERO_HASH },
        provider: { servers },
        listAggregators: () => aggregators,
        listConfigurations: () => [{ aggregatorGroups: [aggregators] }],
      } as unknown as Network;
      const holder = new Scope().run((scope) => new History(network).fetchHolder(scope, { size: 9, root: ZERO_HASH }, "demo/a", 2));
      if (claimCount < 3) await assert.rejects(holder, /status 410/);
      else assert.equal(await holder, undefined);
    }));
}
