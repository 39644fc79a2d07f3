import type { Outbox } from "./outbox.js";
import { listUnresolved } from "./queue.js";

/** Returns a function that undoes all later events, until the next savepoint. The version caches keep what they learn meanwhile, which stays true. */
export function createSavepoint(outbox: Outbox): () => void {
  const queues = [...outbox.queues.values()];
  const calls = [...outbox.runningCalls].flatMap((call) => [
    call,
    ...call.tasks,
    call.runningRequest,
    ...(call.runningRequest?.sentWrites ?? []),
  ]);
  outbox.savedFields.clear();
  saveFields(outbox, [
    outbox,
    outbox.searchBackoff,
    ...queues,
    ...queues.flatMap(listUnresolved),
    ...outbox.finishedWrites,
    ...outbox.unconfirmedWrites,
    ...calls,
  ]);
  return () => {
    for (const [original, fields] of outbox.savedFields)
      for (const name in original) (original as Record<string, unknown>)[name] = fields[name];
  };
}

/** Adds `originals` to the savepoint. It starts without the confirmed, saved and archived writes, which are many, so an event calls this before it changes one. */
export function saveFields(outbox: Outbox, originals: (object | undefined)[]): void {
  const { savedFields, runningCalls } = outbox;
  for (const original of originals) {
    if (!original || savedFields.has(original)) continue;
    const fields: Record<string, unknown> = { ...original };
    for (const name in fields) {
      const field = fields[name];
      if (Array.isArray(field)) fields[name] = field.slice();
      else if (field instanceof Map && field !== savedFields) fields[name] = new Map(field);
      else if (field instanceof Set && field !== runningCalls) fields[name] = new Set(field);
    }
    savedFields.set(original, fields);
  }
}
