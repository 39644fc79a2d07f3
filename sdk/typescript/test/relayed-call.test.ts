// When an attestation or a boundary query dials which node, in virtual time. The cases are those of the Go SDK's RelaySchedule.
import assert from "node:assert/strict";
import { test } from "node:test";
import { runRelayedCall } from "../src/client/relayed-call.js";
import { assembleClient, waitForAbort } from "./clients.js";
import { genesis } from "./vectors.js";
import { runInVirtualTime } from "./virtual-time.js";

const STATUSES: Record<string, number> = { busy: 503, failed: 404, answers: 200 };

for (const [isDeferrable, behaviors, expected] of [
  [false, "busy busy", "member 0, direct 3500"],
  [false, "silent failed", "member 1000, direct 1000"],
  [false, "silent silent busy", "member 1000, member 3500, direct 3500"],
  [false, "busy silent silent", "member 0, member 3500, end 8500"],
  [false, "busy answers", "member 0, relayed 0"],
  [true, "busy busy busy", "member 4000, member 4000, end 4000"],
  [true, "busy busy failed", "member 4000, member 4000, direct 4000"],
  [true, "recovers", "relayed 3500"],
  [true, "failed answers overloaded", "member 0, relayed 0"],
  [true, "busy overloaded", "end 4000"],
  [false, "busy busy busy overloaded", "member 0, member 3500, end 8500"],
  [true, "failed failed", "member 0, direct 0"],
  [true, "silent silent busy", "member 2000, member 6000, direct 6000"],
  [false, "silent silent silent restored", "member 1000, member 3500, direct 3500"],
  [true, "silent silent silent", "member 2000, member 6000, end 11000"],
] as const) {
  test(`the steps of ${isDeferrable ? "a deferrable" : "an urgent"} request to the relays "${behaviors}"`, (context) =>
    runInVirtualTime(context, async () => {
      context.mock.method(Math, "random", () => 0);
      const [urls, steps, startedAt] = [[] as string[], [] as string[], Date.now()];
      const formatStep = (name: string) => `${name} ${Date.now() - startedAt}`;
      const { network, scope } = assembleClient((request) => {
        if (!urls.includes(request.url) && urls.push(request.url) > 1) steps.push(formatStep("member"));
        const behavior = behaviors.split(" ")[urls.indexOf(request.url)] ?? "";
        const status = behavior === "recovers" ? (Date.now() < startedAt + 3000 ? 503 : 200) : STATUSES[behavior];
        return status ? Promise.resolve({ status, body: [] }) : waitForAbort(request);
      });
      context.mock.method(network.nodes.roundTrip, "extendTimeout", (timeoutMs: number) => timeoutMs);
      context.mock.method(network, "checkStatusAfterFailure", () => Promise.resolve());
      if (behaviors.endsWith("overloaded")) context.mock.getter(network.memberMonitor, "load", () => "overloaded");
      assert.equal(genesis.ledger.windowBlocks * genesis.ledger.blockIntervalMs, 8000);
      const lastStep = await runRelayedCall(network, scope, {
        route: "/v1/relay/attest",
        request: new Uint8Array(),
        providerTimeoutMs: 1000,
        directTimeoutMs: 5000,
        isDeferrable,
        needsDirect: () => behaviors.endsWith("restored"),
        parse: () => Promise.resolve(formatStep("relayed")),
        askMembers: () => Promise.resolve(formatStep("direct")),
      }).catch(() => formatStep("end"));
      assert.equal([...steps, lastStep].join(", "), expected);
    }));
}
