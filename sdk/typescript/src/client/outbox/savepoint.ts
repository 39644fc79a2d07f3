import type { Hex } from "../../protocol/bytes.js";
import type { Outbox } from "./outbox.js";
import type { KeyQueue } from "./queue.js";
import { isUnresolved, type OwnWrite } from "./record.js";

/** Returns a function that undoes all later events, until the next savepoint. The version caches keep what they learn meanwhile, which stays true. */
export function createSavepoint(outbox: Outbox): () => void {
  const requests = [...outbox.runningRequests];
  outbox.savedFields.clear();
  outbox.savedIndexEntries.clear();
  saveFields(outbox, [
    outbox,
    outbox.searchBackoff,
    ...outbox.listedWrites.filter(isUnresolved),
    ...outbox.finishedWrites,
    ...outbox.unconfirmedWrites,
    ...requests,
    ...requests.flatMap(({ sentWrites }) => sentWrites),
  ]);
  return () => {
    for (const [operationId, own] of outbox.savedIndexEntries) indexWrite(outbox, operationId, own);
    for (const [original, fields] of outbox.savedFields)
      for (const name in original) (original as Record<string, unknown>)[name] = fields[name];
  };
}

/** Returns a proxy of `original` that adds it to the savepoint before an assignment. Calls and tasks use it, so that their backlog slows no transaction. */
export function trackAssignments<T extends object>(outbox: Outbox, original: T): T {
  return new Proxy(original, {
    set(target, name, value) {
      saveFields(outbox, [target]);
      return Reflect.set(target, name, value);
    },
  });
}

/** Is {@link trackAssignments} for a queue. It is also added before a read, because its lists change in place. */
export function trackAccesses(outbox: Outbox, queue: KeyQueue): KeyQueue {
  return new Proxy(trackAssignments(outbox, queue), {
    get(_, name) {
      if (!outbox.savedFields.has(queue)) saveFields(outbox, [queue]);
      return queue[name as keyof KeyQueue];
    },
  });
}

/** Sets the entry of `operationId` in `writesById`, or deletes it if `own` is undefined. The savepoint keeps only the previous entry. */
export function indexWrite({ writesById, savedIndexEntries }: Outbox, operationId: Hex, own: OwnWrite | undefined): void {
  if (!savedIndexEntries.has(operationId)) savedIndexEntries.set(operationId, writesById.get(operationId));
  if (own) writesById.set(operationId, own);
  else writesById.delete(operationId);
}

/** Returns `archivedWrites` for a change. The first change after a savepoint copies the set, because a rollback must restore its order. */
export function changeArchive(outbox: Outbox): Set<OwnWrite> {
  if (outbox.savedFields.get(outbox)?.archivedWrites === outbox.archivedWrites) outbox.archivedWrites = new Set(outbox.archivedWrites);
  return outbox.archivedWrites;
}

/** Returns `queues` for a change. The first change after a savepoint copies the map. */
export function changeQueues(outbox: Outbox): Map<string, KeyQueue> {
  if (outbox.savedFields.get(outbox)?.queues === outbox.queues) outbox.queues = new Map(outbox.queues);
  return outbox.queues;
}

/** Adds `originals` to the savepoint. It starts without the confirmed, saved and archived writes, which are many, so an event calls this before it changes one. */
export function saveFields(outbox: Outbox, originals: (object | undefined)[]): void {
  const { savedFields, runningCalls, writesById, archivedWrites, queues } = outbox;
  for (const original of originals) {
    if (!original || savedFields.has(original)) continue;
    const fields: Record<string, unknown> = { ...original };
    for (const name in fields) {
      const field = fields[name];
      if (Array.isArray(field)) fields[name] = field.slice();
      else if (field instanceof Map && field !== savedFields && field !== writesById && field !== queues) fields[name] = new Map(field);
      else if (field instanceof Set && field !== runningCalls && field !== archivedWrites) fields[name] = new Set(field);
    }
    savedFields.set(original, fields);
  }
}
