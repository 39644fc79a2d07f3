// Many deletions that are late at once, against real servers and aggregators.
import assert from "node:assert/strict";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { interceptRequests, openTestClient, waitForAbort } from "./clients.js";
import { Devnet } from "./devnet.js";

const devnet = await Devnet.start();
after(() => devnet.stop());

test("a stall makes a client offer only 16 deletions to the aggregators at once", async (context) => {
  let stall = Promise.resolve();
  let runningCount = 0;
  let maxRunningCount = 0;
  const transport = interceptRequests(async (request, forward) => {
    const isCounted = request.url === `${devnet.genesis.log.aggregatorGroups[0]?.[0]?.url}/v1/force`;
    if (isCounted) maxRunningCount = Math.max(maxRunningCount, ++runningCount);
    if (/(write|force)$/.test(request.url))
      await Promise.race([stall, waitForAbort(request)]).finally(() => (runningCount -= Number(isCounted)));
    return forward();
  });
  const writer = await openTestClient(context, devnet, { transport });
  const keys = Array.from({ length: 64 }, (_, index) => `demo/bulk/${index}`);
  await Promise.all(keys.map((key) => writer.put(key, "value")));
  stall = sleep(3700); // It ends within the first round, whose requests all wait.
  await Promise.all(keys.map((key) => writer.delete(key, { signal: AbortSignal.timeout(60_000) })));
  assert.ok(maxRunningCount > 0 && maxRunningCount <= 16, `${maxRunningCount} requests ran at once`);
});
