// The timing of the confirmation steps in virtual time, and the judgment of report answers.
import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { Report } from "../src/client/report.js";
import type { KeptReceipt } from "../src/client/session.js";
import type { TransportRequest } from "../src/index.js";
import { getElement } from "../src/protocol/check.js";
import { Cosigners } from "../src/protocol/confirmation.js";
import { assembleClient, failRequest, interceptRequests, waitForAbort } from "./clients.js";
import { encodeUnsignedAnswer } from "./report-answers.js";
import { log } from "./vectors.js";
import { runInVirtualTime, sleep } from "./virtual-time.js";

test("a provider that stalls cannot keep a stream of views from the aggregators for 1.5 s", (context) =>
  runInVirtualTime(context, async () => {
    context.mock.method(Math, "random", () => 0.999);
    const requests: [string, number][] = [];
    const { confirmer } = assembleClient((request) => (requests.push([new URL(request.url).pathname, Date.now()]), waitForAbort(request)));
    const createCheckpoint = (size: number) => ({ size, root: "01".repeat(32), signature: "02".repeat(64) });
    for (let size = 1; size <= 15; size++, await sleep(100)) {
      const view = { log: log.id, checkpoint: createCheckpoint(size), receipts: [], onEnd: () => undefined, isAwaited: false };
      confirmer.addView(view, [createCheckpoint(size - 1)]);
    }
    assert.deepEqual(requests, [
      ["/v1/confirmation", 600],
      ["/v1/confirmation", 1200],
      ["/v1/report", 1350],
    ]);
  }));

const checkpoint = { size: 1, root: "01".repeat(32), signature: "02".repeat(64) };
const awaitedView = { log: log.id, checkpoint, receipts: [], onEnd: () => undefined, isAwaited: true };

/** Returns a client whose members answer reports with `answer`, and the host and time of each request. */
function assembleReporter(context: TestContext, answer: (request: TransportRequest) => Promise<Uint8Array>) {
  context.mock.method(Cosigners.prototype, "verifyReportAcknowledgment", () => Promise.resolve());
  const requests: { host: string; time: number }[] = [];
  const transport = interceptRequests((request) => {
    if (!request.url.endsWith("/report")) return failRequest();
    requests.push({ host: new URL(request.url).host, time: Date.now() });
    return answer(request);
  });
  const client = assembleClient(transport);
  // Node's mock timers let a later test lose a timer if this client clears one of its own then.
  const stop = () => (client.network.scope.cancel(new Error("the test has ended")), sleep(10));
  return { ...client, requests, stop };
}

test("a report goes to one member after another, with jittered backoff, until it is signed", (context) =>
  runInVirtualTime(context, async () => {
    const { confirmer, requests, stop } = assembleReporter(context, () =>
      Date.now() < 120_000 ? failRequest() : Promise.resolve(encodeUnsignedAnswer("unknown", 0, 1, 2)),
    );
    confirmer.addView(awaitedView, []);
    await sleep(180_000);
    const delays = requests.slice(20).map(({ time }, index) => time - getElement(requests, index + 19).time);
    assert.ok(delays.every((delay) => delay >= 1999 && delay <= 4001) && new Set(delays).size > 20, delays.join());
    assert.equal(new Set(requests.slice(0, 4).map(({ host }) => host)).size, 4);
    assert.equal(requests.filter(({ time }) => time >= 120_000).length, 1);
    await stop();
  }));

for (const [name, answer, memberCount] of [
  ["the signatures of a quorum", encodeUnsignedAnswer("unknown", 0, 1, 2), 1],
  ["the signatures of f + 1 members", encodeUnsignedAnswer("unknown", 0, 1), 2],
  ["matches without a confirmation", encodeUnsignedAnswer("matched", 0, 1, 2), 2],
  ["one repeated signature", encodeUnsignedAnswer("conflicting", 0, 0, 0), 4],
] as const) {
  test(`a report whose answers have ${name} goes to ${memberCount} of the members`, (context) =>
    runInVirtualTime(context, async () => {
      const { confirmer, requests, stop } = assembleReporter(context, () => Promise.resolve(answer));
      confirmer.addView(awaitedView, []);
      await sleep(6500);
      assert.equal(new Set(requests.map(({ host }) => host)).size, memberCount);
      await stop();
    }));
}

for (const [name, receiptCount, answerDelayMs] of [
  ["answers a decoy slowly", 0, 2700],
  ["holds a decoy with many receipts", 256, 60_000],
] as const) {
  test(`a member that ${name} keeps the next view from the others for at most 3.6 s`, (context) =>
    runInVirtualTime(context, async () => {
      context.mock.method(Report.prototype, "encodeRequest", function (this: Report) {
        return Uint8Array.of(this.view.size);
      });
      let honestTime = Infinity;
      const { confirmer, requests, stop } = assembleReporter(context, async (request) => {
        const isFaulty = new URL(request.url).host === getElement(requests, 0).host;
        if (isFaulty) await (request.body[0] === 1 ? sleep(answerDelayMs) : waitForAbort(request));
        else if (request.body[0] === 2) honestTime = Math.min(honestTime, Date.now());
        return encodeUnsignedAnswer("unknown", 0, 1, 2);
      });
      confirmer.addView(
        { ...awaitedView, isRequired: true, receipts: Array.from({ length: receiptCount }, () => ({}) as KeptReceipt) },
        [],
      );
      await sleep(10);
      confirmer.addView({ ...awaitedView, isRequired: true, checkpoint: { ...checkpoint, size: 2 } }, []);
      await sleep(61_000);
      await stop();
      assert.ok(honestTime <= 3600, `an honest member got the view after ${honestTime} ms`);
    }));
}

test("an overloaded member is left only at the timeout", (context) =>
  runInVirtualTime(context, async () => {
    const requests: [string, number][] = [];
    const { confirmer, network } = assembleClient(
      ({ url }) => (url.endsWith("/violation") || requests.push([url, Date.now()]), Promise.resolve({ status: 429, body: [] })),
    );
    confirmer.addView({ ...awaitedView, isRequired: true }, []);
    await sleep(2800);
    const refusalCount = requests.findIndex(([url]) => url !== getElement(requests, 0)[0]);
    assert.ok(refusalCount >= 3 && refusalCount <= 7, JSON.stringify(requests));
    network.scope.cancel(new Error("the test has ended"));
    await sleep(10);
  }));

test("reads pause while a member is silent, whatever the round trip, and a closing client asks every member", (context) =>
  runInVirtualTime(context, async () => {
    const { confirmer, network, requests, stop } = assembleReporter(context, waitForAbort);
    network.nodes.roundTrip.addSample(2000);
    confirmer.addView(awaitedView, []);
    await sleep(1000);
    assert.equal(confirmer.reporter.areReadsPaused, false);
    await sleep(1000);
    assert.equal(confirmer.reporter.areReadsPaused, true);
    confirmer.reporter.startClosing();
    await sleep(1);
    assert.deepEqual(
      requests.map(({ time }) => time),
      [0, 1500, 2000, 2000, 2000, 2000],
    );
    await stop();
  }));

test("receipts that get status 429 do not keep the later ones from the aggregator", (context) =>
  runInVirtualTime(context, async () => {
    const sentIndexes: number[] = [];
    const { network } = assembleClient(({ body }) => Promise.resolve({ status: sentIndexes.push(...body) === 1 ? 429 : 200, body: [] }));
    await network.uploadReceipts(getElement(network.getCosigners().group, 0), "/v1/receipts", [Uint8Array.of(0), Uint8Array.of(1)]);
    assert.deepEqual(sentIndexes, [0, 1, 0]);
  }));

test("the report after one whose confirmation excludes its reads goes to another member", (context) =>
  runInVirtualTime(context, async () => {
    context.mock.method(Report.prototype, "addAnswer", function (this: Report) {
      for (const member of [0, 1, 2]) this.cosigning.add(member);
      if (this.view.size === 2) this.cosigners.log.minReadSize = this.view.size + 1;
      return Promise.resolve();
    });
    const { confirmer, requests, stop } = assembleReporter(context, () => Promise.resolve(new Uint8Array()));
    for (let size = 1; size <= 4; size++, await sleep(2000)) confirmer.addView({ ...awaitedView, checkpoint: { ...checkpoint, size } }, []);
    const hosts = requests.map(({ host }) => host);
    assert.deepEqual(
      hosts.map((host) => hosts.indexOf(host)),
      [0, 0, 2, 2],
    );
    await stop();
  }));
