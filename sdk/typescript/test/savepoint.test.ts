import assert from "node:assert/strict";
import { test } from "node:test";
import { addCall } from "../src/client/outbox/call.js";
import { createOutbox, type OutboxConfig } from "../src/client/outbox/outbox.js";
import { changeQueue } from "../src/client/outbox/queue.js";
import type { OwnWrite } from "../src/client/outbox/record.js";
import { createSavepoint } from "../src/client/outbox/savepoint.js";
import { insertWrite, releaseWrite } from "../src/client/outbox/table.js";

function createArchivedWrite(sequence: number): OwnWrite {
  return { sequence, isArchived: true, write: { operationId: `0${sequence}` } } as OwnWrite;
}

function createFullOutbox() {
  const outbox = createOutbox({ maxArchivedWrites: 2, maxKnownVersions: 2 } as OutboxConfig);
  for (const sequence of [0, 1]) insertWrite(outbox, createArchivedWrite(sequence));
  return outbox;
}

test("a savepoint iterates over neither the write index nor the archive", () => {
  const outbox = createFullOutbox();
  let iterationCount = 0;
  for (const collection of [outbox.writesById, outbox.archivedWrites])
    Object.assign(collection, { [Symbol.iterator]: () => (iterationCount++, [].values()) });
  createSavepoint(outbox);
  assert.equal(iterationCount, 0);
});

test("a rollback restores the write index and the archive's order of eviction", () => {
  const outbox = createFullOutbox();
  const rollBack = createSavepoint(outbox);
  const added = createArchivedWrite(2);
  insertWrite(outbox, added);
  releaseWrite(outbox, added, true);
  assert.deepEqual([...outbox.writesById.keys()], ["01", "02"]);
  rollBack();
  assert.deepEqual([...outbox.writesById.keys()].sort(), ["00", "01"]);
  assert.deepEqual([...outbox.archivedWrites], [0, 1].map(createArchivedWrite));
});

test("a savepoint copies only the calls that change", () => {
  const outbox = createFullOutbox();
  const changed = addCall(outbox, {});
  for (let count = 0; count < 100; count++) addCall(outbox, {});
  const rollBack = createSavepoint(outbox);
  changed.isWoken = true;
  assert.ok(outbox.savedFields.size < 10, `the savepoint has ${outbox.savedFields.size} objects`);
  rollBack();
  assert.equal(changed.isWoken, undefined);
});

test("a savepoint copies only the queues that an event uses", () => {
  const outbox = createFullOutbox();
  const changed = changeQueue(outbox, "changed");
  for (let count = 0; count < 100; count++) changeQueue(outbox, `${count}`);
  const rollBack = createSavepoint(outbox);
  changed.retryingCalls.add(addCall(outbox, {}));
  changeQueue(outbox, "added");
  assert.ok(outbox.savedFields.size < 10, `the savepoint has ${outbox.savedFields.size} objects`);
  rollBack();
  assert.deepEqual([changed.retryingCalls.size, outbox.queues.size], [0, 101]);
});
