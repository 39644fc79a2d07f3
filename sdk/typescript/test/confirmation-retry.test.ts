// Calls under "require" whose confirmation steps end without a confirmation.
import assert from "node:assert/strict";
import { test } from "node:test";
import { PolicyEnforcer } from "../src/client/policy.js";
import { concatBytes } from "../src/protocol/bytes.js";
import { Cosigners } from "../src/protocol/confirmation.js";
import { assembleClient, failRequest, interceptRequests, openTestClient } from "./clients.js";
import { Devnet } from "./devnet.js";
import { encodeUnsignedAnswer, removeConfirmations } from "./report-answers.js";
import { log } from "./vectors.js";
import { runInVirtualTime, sleep } from "./virtual-time.js";

test("retries back off, spare the validators and end with their call", (context) =>
  runInVirtualTime(context, async () => {
    const routes: string[] = [];
    context.mock.method(Cosigners.prototype, "verifyReportAcknowledgment", () => Promise.resolve());
    const transport = interceptRequests(({ url }) => {
      routes.push(new URL(url).pathname);
      return url.endsWith("/report") ? Promise.resolve(encodeUnsignedAnswer("unknown", 0, 1, 2)) : failRequest();
    });
    const client = assembleClient(transport);
    const checkpoint = { size: 1, root: "01".repeat(32), signature: "02".repeat(64) };
    const view = client.confirmer.addView({ log: log.id, checkpoint, receipts: [], onEnd: () => undefined, isAwaited: true }, []);
    await sleep(60_000);
    routes.length = 0;
    const enforcer = new PolicyEnforcer(client, client.confirmer);
    const call = client.scope.run((scope) => enforcer.waitForView({ scope, policy: "require", isWrite: false }, view), {
      timeoutMs: 10_000,
    });
    await assert.rejects(call, { reason: "unconfirmed" });
    await sleep(60_000);
    const countRequests = (route: string) => routes.filter((other) => other === `/v1/${route}`).length;
    assert.deepEqual(["confirmation", "report", "log-status"].map(countRequests), [6, 1, 0]);
  }));

test("reads and writes outlast a suspension of cosigning", async (context) => {
  const devnet = await Devnet.start("--plaintext");
  context.after(() => devnet.stop());
  let isSuspended = true;
  const transport = interceptRequests(async ({ url }, forward) => {
    if (url.includes("/confirmed-")) {
      isSuspended = true;
      return concatBytes(await forward({ url: url.replace("confirmed-", "") }), Uint8Array.of(0));
    }
    if (url.endsWith("/confirmation")) return ((isSuspended = false), failRequest());
    if (!url.endsWith("/report") || !isSuspended) return forward();
    return removeConfirmations(await forward());
  });
  const client = await openTestClient(context, devnet, { transport, confirmation: "require" });
  const options = { signal: AbortSignal.timeout(120_000) };
  assert.equal((await client.put("demo/key", "value", options)).confirmed, true);
  assert.equal((await client.get("demo/key", options)).confirmed, true);
});
