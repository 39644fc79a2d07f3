// The timing of the confirmation steps in virtual time, and the judgment of view answers.
import assert from "node:assert/strict";
import { test } from "node:test";
import { countAnswers, type VerifiedAnswer } from "../src/client/confirmation-queries.js";
import { getElement } from "../src/protocol/check.js";
import { assembleClient, waitForAbort } from "./clients.js";
import { genesis, log } from "./vectors.js";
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
      ["/v1/view", 1350],
    ]);
  }));

test("a view query that no aggregator answers is repeated four times", (context) =>
  runInVirtualTime(context, async () => {
    let queryCount = 0;
    const { confirmer } = assembleClient((request) => ((queryCount += Number(request.url.endsWith("/v1/view"))), waitForAbort(request)));
    const checkpoint = { size: 1, root: "01".repeat(32), signature: "02".repeat(64) };
    confirmer.addView({ log: log.id, checkpoint, receipts: [], onEnd: () => undefined, isAwaited: true }, []);
    await sleep(60_000);
    assert.equal(queryCount, 5 * getElement(genesis.log.aggregatorGroups, 0).length);
  }));

test("one aggregator cannot end a view query without a confirmation", () => {
  const cosigners = { group: getElement(genesis.log.aggregatorGroups, 0), quorum: 3 };
  const classifyAnswers = (...answers: Partial<VerifiedAnswer>[]) => {
    const complete = answers.map((answer, member): VerifiedAnswer => ({
      member,
      status: "matched",
      cosigningMembers: [],
      hasEvidence: false,
      ...answer,
    }));
    const { isComplete, isConfirmed, isConflicting } = countAnswers(cosigners, complete);
    return isConfirmed ? "confirmed" : isConflicting ? "conflicting" : isComplete ? "ended" : "open";
  };
  assert.equal(classifyAnswers({ cosigningMembers: [0, 1, 2] }), "confirmed");
  assert.equal(classifyAnswers({ cosigningMembers: [0, 1] }, { cosigningMembers: [1, 3] }), "confirmed");
  assert.equal(classifyAnswers({ cosigningMembers: [0, 1] }, { cosigningMembers: [0, 1] }, {}), "open");
  assert.equal(classifyAnswers({ cosigningMembers: [0] }, {}, {}), "ended");
  assert.equal(classifyAnswers({ status: "conflicting", hasEvidence: true }), "open");
  assert.equal(classifyAnswers({ hasEvidence: true }, {}), "ended");
  assert.equal(classifyAnswers({ status: "conflicting" }, { status: "conflicting" }), "conflicting");
});

test("receipts that get status 429 do not keep the later ones from the aggregator", (context) =>
  runInVirtualTime(context, async () => {
    const sentIndexes: number[] = [];
    const { network } = assembleClient(({ body }) => Promise.resolve({ status: sentIndexes.push(...body) === 1 ? 429 : 200, body: [] }));
    await network.uploadReceipts(getElement(network.getCosigners().group, 0), "/v1/view", [Uint8Array.of(0), Uint8Array.of(1)]);
    assert.deepEqual(sentIndexes, [0, 1, 0]);
  }));
