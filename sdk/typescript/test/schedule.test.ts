import assert from "node:assert/strict";
import { test } from "node:test";
import { Attester } from "../src/client/attester.js";
import { MemoryStore } from "../src/index.js";
import { admitAttestation, estimateBoundary, findFurtherDelay, findSpreadTime } from "../src/client/schedule.js";
import { assembleClient, failRequest } from "./clients.js";
import { genesis } from "./vectors.js";
import { runInVirtualTime, sleep } from "./virtual-time.js";

test("a boundary gives the next one for at most one epoch", () => {
  const last = { epoch: 4, endsAt: 1000 };
  assert.deepEqual(estimateBoundary(last, 900, 30_000), last);
  assert.deepEqual(estimateBoundary(last, 3000, 30_000), { epoch: 5, endsAt: 31_000 });
  assert.equal(estimateBoundary(last, 31_001, 30_000), undefined);
  assert.equal(estimateBoundary(undefined, 0, 30_000), undefined);
});

test("an attestation waits for a receding boundary, for at most two epochs", () => {
  const due = { epoch: 5, startedAt: 0, now: 20_000, epochMs: 30_000 };
  assert.equal(findFurtherDelay({ epoch: 4, endsAt: 35_000 }, due), 15_000);
  assert.equal(findFurtherDelay({ epoch: 4, endsAt: 65_000 }, { ...due, now: 50_000 }), 10_000);
  assert.equal(findFurtherDelay({ epoch: 4, endsAt: 75_000 }, { ...due, now: 60_000 }), 0);
  assert.equal(findFurtherDelay({ epoch: 4, endsAt: 21_000 }, due), 0);
  assert.equal(findFurtherDelay({ epoch: 5, endsAt: 49_000 }, due), 0);
  assert.equal(findFurtherDelay(undefined, due), 0);
});

test("the schedule is at most one attestation ahead, and only at a known boundary", () => {
  const schedule = { attestedEpoch: undefined, nextAttestationAt: 0 };
  assert.equal(admitAttestation(schedule, undefined, 7500, 30_000), 0);
  assert.equal(admitAttestation(schedule, undefined, 15_000, 30_000), 7500);
  assert.equal(admitAttestation(schedule, 1, 20_000, 30_000), 0);
  assert.equal(admitAttestation(schedule, 1, 35_000, 30_000), 2500);
  assert.equal(admitAttestation(schedule, 2, 50_000, 30_000), 0);
});

test("confirmed sessions spread over the first half of the window after their boundary", () => {
  const ledger = { ...genesis.ledger, blockIntervalMs: 500, epochBlocks: 60, windowBlocks: 20 };
  const findTime = (attestedEpoch: number | undefined) =>
    findSpreadTime({ attestedEpoch, nextAttestationAt: 0, lastBoundary: { epoch: 4, endsAt: 40_000 } }, 0.5, ledger);
  assert.deepEqual([5, 4, undefined].map(findTime), [42_500, 12_500, 0]);
});

test("the attestation rate holds across the clients of a store", (context) =>
  runInVirtualTime(context, async () => {
    const store = new MemoryStore();
    const attestationCounts: number[] = [];
    for (let count = 0; count < 4; count++) {
      const client = assembleClient(failRequest, store);
      await client.state.update(({ session }) => (session.rejectedCount = 1));
      const onSchedule = context.mock.fn();
      new Attester(client, client.confirmer, onSchedule).scheduleAttestation();
      await sleep(0.4 * client.network.epochMs);
      client.scope.cancel(new Error("the client has crashed"));
      attestationCounts.push(onSchedule.mock.callCount());
    }
    assert.deepEqual(attestationCounts, [1, 0, 0, 1]);
  }));

test("a session without an unconfirmed view attests after one epoch, without a boundary query", (context) =>
  runInVirtualTime(context, async () => {
    const [transport, onSchedule] = [context.mock.fn(failRequest), context.mock.fn()];
    const client = assembleClient(transport, new MemoryStore());
    new Attester(client, client.confirmer, onSchedule).scheduleAttestation();
    await sleep(0.9 * client.network.epochMs);
    assert.deepEqual([transport.mock.callCount(), onSchedule.mock.callCount()], [0, 0]);
    await sleep(0.2 * client.network.epochMs);
    client.scope.cancel(new Error("the test has ended"));
    assert.equal(onSchedule.mock.callCount(), 1);
  }));
