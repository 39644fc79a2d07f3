// What spares the aggregators the reports of sessions that are no victims, in virtual time.
import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { Attester } from "../src/client/attester.js";
import { Report } from "../src/client/report.js";
import type { TransportRequest } from "../src/index.js";
import { getElement } from "../src/protocol/check.js";
import { encode } from "../src/protocol/codec.js";
import { Cosigners, ViolationNotices } from "../src/protocol/confirmation.js";
import { assembleClient, failRequest, interceptRequests, waitForAbort } from "./clients.js";
import { log } from "./vectors.js";
import { runInVirtualTime, sleep } from "./virtual-time.js";

const checkpoint = { size: 1, root: "01".repeat(32), signature: "02".repeat(64) };
const requiredView = { log: log.id, checkpoint, receipts: [], onEnd: () => undefined, isAwaited: true, isRequired: true };
type Handler = (request: TransportRequest) => Promise<Uint8Array>;

/** Returns a client whose requests go to `handlers`, by path. Any answer to a report confirms it. */
function assembleReporter(context: TestContext, handlers: Record<string, Handler>) {
  context.mock.method(Report.prototype, "addAnswer", function (this: Report) {
    for (const member of [0, 1, 2]) [this.signed, this.cosigning].forEach((set) => set.add(member));
    return Promise.resolve();
  });
  const requests: { path: string; host: string; time: number; signal: AbortSignal }[] = [];
  const client = assembleClient(
    interceptRequests((request) => {
      const { pathname: path, host } = new URL(request.url);
      requests.push({ path, host, time: Date.now(), signal: request.signal });
      return (handlers[path] ?? failRequest)(request);
    }),
  );
  context.mock.method(client.network, "waitForRecentStatus", () => Promise.resolve());
  const listRequests = (path: string) => requests.filter((request) => request.path === path);
  return { ...client, listRequests, stop: () => (client.network.scope.cancel(new Error("the test has ended")), sleep(10)) };
}

const encodeNotices = (...members: number[]) =>
  Promise.resolve(
    encode(
      ViolationNotices,
      members.map((member) => ({ member, signature: "00".repeat(64) })),
    ),
  );

test("the violation notices of a quorum replace the report", (context) =>
  runInVirtualTime(context, async () => {
    context.mock.method(Cosigners.prototype, "verifyViolationNotices", () => Promise.resolve(new Set([0, 1, 2])));
    const { confirmer, listRequests, stop } = assembleReporter(context, { "/v1/relay/violation": () => encodeNotices(0, 1, 2) });
    const view = confirmer.addView(requiredView, []);
    await sleep(20_000);
    assert.deepEqual([view.step, listRequests("/v1/report").length], ["ended", 0]);
    await stop();
  }));

test("a repeated violation notice counts once", async () => {
  const cosigners = assembleClient(failRequest).network.getCosigners();
  const notices = [0, 1, 1].map((member) => ({ member, signature: "00".repeat(64) }));
  await assert.rejects(cosigners.verifyViolationNotices(checkpoint, notices), /not from 3 distinct members/);
});

test("a provider that holds the query for notices moves no deadline, and a third member is asked only after a backoff", (context) =>
  runInVirtualTime(context, async () => {
    const { confirmer, listRequests, stop } = assembleReporter(context, {
      "/v1/relay/violation": waitForAbort,
      "/v1/report": waitForAbort,
    });
    confirmer.addView(requiredView, []);
    await sleep(8200);
    assert.deepEqual(
      listRequests("/v1/report").map(({ time }) => time),
      [750, 3350],
    );
    await stop();
  }));

test("a late answer ends the request to the next member and pauses the reads, and another member gets the next report", (context) =>
  runInVirtualTime(context, async () => {
    const { confirmer, network, listRequests, stop } = assembleReporter(context, {
      "/v1/report": async (request) => (await (Date.now() < 1000 ? sleep(3000) : waitForAbort(request)), new Uint8Array()),
    });
    confirmer.addView(requiredView, []);
    await sleep(3100);
    assert.equal(getElement(listRequests("/v1/report"), 1).signal.aborted, true);
    let resumedAt = 0;
    const resumed = confirmer.waitForReads(network.scope).then(() => (resumedAt = Date.now()));
    await sleep(31_000);
    await resumed;
    assert.ok(resumedAt >= 18_000 && resumedAt <= 33_001 && listRequests("/v1/confirmation").length >= 3, `resumed at ${resumedAt} ms`);
    confirmer.addView({ ...requiredView, checkpoint: { ...checkpoint, size: 2 } }, []);
    await sleep(10);
    assert.notEqual(getElement(listRequests("/v1/report"), 2).host, getElement(listRequests("/v1/report"), 0).host);
    await stop();
  }));

test("the provider ends only the first of two pauses", (context) =>
  runInVirtualTime(context, async () => {
    const { confirmer, stop } = assembleReporter(context, {});
    for (const isPaused of [false, true]) {
      confirmer.reporter.pause.start(log.id, checkpoint, 2000);
      confirmer.reporter.recordProviderConfirmation();
      assert.equal(confirmer.areReadsPaused, isPaused);
    }
    await stop();
  }));

test("a required view that reaches no member is attested after a quarter of an epoch, unless the members are overloaded", (context) =>
  runInVirtualTime(context, async () => {
    for (const isOverloaded of [false, true]) {
      const client = assembleReporter(context, {});
      if (isOverloaded) context.mock.getter(client.network.memberMonitor, "load", () => "overloaded");
      const startedAt = Date.now();
      let epochCount = Infinity;
      const attester = new Attester(client, client.confirmer, () => (epochCount = (Date.now() - startedAt) / client.network.epochMs));
      client.confirmer.addView(requiredView, []);
      attester.scheduleAttestation();
      await sleep(client.network.epochMs + 100);
      assert.equal(epochCount.toFixed(2), isOverloaded ? "1.00" : "0.25");
      await client.stop();
    }
  }));
