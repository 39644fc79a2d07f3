import { TallyrodError } from "../../errors.js";
import type { Hex } from "../../protocol/bytes.js";
import { getRegistrationKey, hasFormat2, MAX_VALUE_BYTES } from "../../protocol/write.js";
import {
  advanceTask,
  detachCall,
  findUnsent,
  isNext,
  lacksExpectedVersion,
  listOpenTasks,
  needsRead,
  type OutboxCall,
  type Task,
} from "./call.js";
import { findCanceled } from "./cancel.js";
import { countInFlight, findChainable, findChainStart, isAwaitedByAnother, mayCarry, prepareSend } from "./chain.js";
import { awaitsCopy } from "./forced-copy.js";
import type { Outbox } from "./outbox.js";
import {
  type Backoff,
  changeQueue,
  type KeyQueue,
  listUnresolved,
  needsResend,
  needsSearch,
  settleQueues,
  signIfPossible,
} from "./queue.js";
import { compareSequences, computeCost, isSigned, type OwnWrite, type WriteRecord } from "./record.js";
import type { SendAnswer } from "./response.js";
import { isForEarlierLog } from "./successor.js";
import { findRegistration, isVersionFresh } from "./versions.js";

/** Names what would decide the unresolved writes of one key. */
export interface Search {
  key: string;
  /** Ascending. The driver fetches the holders of those below the version of the key's record. */
  searchedVersions: number[];
  /** Each has a previous receipt. The driver checks those that are not above the key's record against the saved head of their log. */
  previousWrites: WriteRecord[];
}

/** The network operation of one call. */
export interface OutboxRequest {
  kind:
    | "read" // reads the records of `keys` under the call's confirmation policy
    | "inspect" // reads them from a confirmed or saved log, and then performs `searches` under that read's head
    | "fetch_value" // reads the value of the only key
    | "send"; // submits `sentRecords`, once all earlier changes are durable
  /** These are read in this order, or at one log position. */
  keys: string[];
  /** Says that a read only checks the versions of signed writes, so it does not repeat a failed confirmation. */
  isOptional?: boolean;
  searches: Search[];
  /** The writes of a send, and their copies from its start. */
  sentWrites: OwnWrite[];
  sentRecords: WriteRecord[];
  /** The replicas to try last. */
  refusedBy: string[];
  /** The log at the start. A response of a replaced log decides nothing. */
  logId: Hex;
  /** The known entry format at the start. */
  hasFormat2: boolean;
  /** The queues whose first pending write the request sends or inspects. */
  busyQueues: KeyQueue[];
  /** The tasks that a read serves. */
  readers: Task[];
  sendAnswer?: SendAnswer;
  /** Says that the send must not start or go on. */
  isAborted?: boolean;
}

/** What a call does next: it performs `request`, or is done, or else waits until it is woken or until `wakeAt`. */
export interface PollResult {
  request?: OutboxRequest;
  isDone?: boolean;
  wakeAt?: number;
}

/** Advances a call without a running request. `remainingMs` is infinite for one without a deadline. */
export function pollCall(outbox: Outbox, call: OutboxCall, remainingMs: number): PollResult {
  if (call.isBackground) return pollBackground(outbox, call);
  if (call.isOverdue) detachCall(outbox, call, new TallyrodError("unavailable", `timeout after ${call.repeatTimeoutMs} ms`));
  for (const task of listOpenTasks(call)) advanceTask(outbox, task, remainingMs);
  settleQueues(outbox);
  const openTasks = listOpenTasks(call);
  const tasks = openTasks.filter((task) => !task.deferredError);
  const queues = tasks.map((task) => task.keyQueue);
  if (tasks.length > 0) return startRead(outbox, call, tasks) ?? serveQueues(outbox, call, queues) ?? waitForRetries(outbox, queues);
  if (openTasks.length > 0) return {};
  const canceled = findCanceled(outbox, call);
  const queue = canceled && outbox.queues.get(canceled.write.key);
  if (!queue) return { isDone: true };
  return call.copiedRecord ? startRequest(outbox, call, "fetch_value", { keys: [queue.key] }) : startInspection(outbox, call, [queue], []);
}

/**
 * Works in rounds. Each has one search, and takes every key that is due, so a write that always fails delays no other for ever.
 * Concurrent background calls share the rounds.
 */
function pollBackground(outbox: Outbox, call: OutboxCall): PollResult {
  const continued = continueRound(outbox, call);
  if (continued) return continued;
  const queues = [...outbox.queues.values()];
  const isSearching = [...outbox.runningCalls].some((other) => other.isBackground && other.runningRequest?.busyQueues.length === 0);
  const resent = queues
    .filter(needsResend)
    .sort((first, second) => first.retryAt - second.retryAt || compareSequences(first.pendingWrites[0], second.pendingWrites[0]));
  const searched = isSearching
    ? []
    : queues.filter(needsSearch).sort((first, second) => compareSequences(first.stoppedWrites[0], second.stoppedWrites[0]));
  outbox.resendOrder = [...resent];
  if (resent.length + searched.length === 0) return { isDone: true };
  if (searched.length > 0 && outbox.searchBackoff.retryAt <= outbox.now)
    return startInspection(outbox, call, searched.slice(0, outbox.maxBackgroundKeys), []);
  return continueRound(outbox, call) ?? waitForRetries(outbox, [...resent, outbox.searchBackoff]);
}

function continueRound(outbox: Outbox, call: OutboxCall): PollResult | undefined {
  let started: PollResult | undefined;
  while (!started && outbox.resendOrder.length > 0)
    started = serveQueues(outbox, call, outbox.resendOrder.splice(0, outbox.maxBackgroundKeys).filter(needsResend));
  return started;
}

function waitForRetries(outbox: Outbox, backoffs: Backoff[]): PollResult {
  let wakeAt: number | undefined;
  for (const { retryAt } of backoffs) if (retryAt > outbox.now) wakeAt = Math.min(retryAt, wakeAt ?? retryAt);
  return { wakeAt };
}

function startRequest(
  outbox: Outbox,
  call: OutboxCall,
  kind: OutboxRequest["kind"],
  fields: Partial<OutboxRequest>,
): { request: OutboxRequest } {
  const request: OutboxRequest = {
    kind,
    keys: [],
    searches: [],
    sentWrites: [],
    sentRecords: [],
    refusedBy: [],
    busyQueues: [],
    readers: [],
    logId: outbox.logId,
    hasFormat2: hasFormat2(outbox.logBinding),
    ...fields,
  };
  for (const queue of request.busyQueues) queue.isBusy = true;
  outbox.runningRequests.add(request);
  return { request: (call.runningRequest = request) };
}

/** Returns the registration keys of `registered`, and then the keys of `read`, each once. */
function listKeys(registered: { key: string }[], read: { key: string }[]): string[] {
  return [...new Set([...registered.flatMap(({ key }) => getRegistrationKey(key) ?? []), ...read.map(({ key }) => key)])];
}

/** Requests the versions and registrations that `tasks` need, if any. */
function startRead(outbox: Outbox, call: OutboxCall, tasks: Task[]): PollResult | undefined {
  const readers = tasks.filter((task) =>
    findUnsent(task)
      ? lacksExpectedVersion(task) || (!task.hasRead && !isVersionFresh(outbox, task.key))
      : isNext(outbox, task) && needsRead(outbox, task),
  );
  if (readers.length === 0) return undefined;
  const unregistered = readers.filter((task) => isNext(outbox, task) && findRegistration(outbox, task.key) === undefined);
  return startRequest(outbox, call, "read", {
    keys: listKeys(unregistered, readers),
    isOptional: !readers.some((task) => isNext(outbox, task) || lacksExpectedVersion(task)),
    readers,
  });
}

/**
 * Starts an inspection or else a send, for those of `queues` that are due, if any.
 * A request starts only with a write for which no other call waits, so it gets that call's deadline and confirmation policy.
 */
function serveQueues(outbox: Outbox, call: OutboxCall, queues: KeyQueue[]): PollResult | undefined {
  const inspected: KeyQueue[] = [];
  const sendable = [] as KeyQueue[];
  for (const queue of queues) {
    const [first] = queue.pendingWrites;
    if (awaitsCopy(queue)) {
      if (!queue.isBusy && queue.retryAt <= outbox.now && !(first && isAwaitedByAnother(first, call))) inspected.push(queue);
      continue;
    }
    const next = findChainStart(outbox, queue);
    if (next && !isAwaitedByAnother(next, call)) sendable.push(queue);
    if (!first || first.runningSend || queue.isBusy || queue.retryAt > outbox.now || isAwaitedByAnother(first, call)) continue;
    signIfPossible(outbox, first);
    if (!isSigned(first) || isForEarlierLog(outbox, first)) {
      first.isRefused = true;
      first.problem = new Error(`a client with the signing key ${first.write.signer} must sign it again`);
    }
    if (first.isRefused) inspected.push(queue);
    else sendable.push(queue);
  }
  if (inspected.length > 0) return startInspection(outbox, call, inspected, inspected);
  return sendable.length > 0 ? startSend(outbox, call, sendable) : undefined;
}

/** Reads the registrations first: a write that is absent after its registration has changed can never apply. */
function startInspection(outbox: Outbox, call: OutboxCall, queues: KeyQueue[], busyQueues: KeyQueue[]): PollResult {
  const searches = queues.map((queue) => {
    const versions = new Set<number>();
    const previousWrites: WriteRecord[] = [];
    for (const own of listUnresolved(queue)) {
      const [first, last] = own.copyVersions ?? [1, 0];
      versions.add(own.write.version);
      for (let version = first; version <= last && version < first + outbox.maxSearchedVersions; version++) versions.add(version);
      const [firstChained, lastChained] = own.chainedVersions ?? [1, 0];
      for (let version = firstChained; version <= lastChained; version++) versions.add(version);
      if (own.forcedCopy) versions.add(own.forcedCopy.version);
      if (own.previousReceipt) previousWrites.push({ ...own });
    }
    return { key: queue.key, searchedVersions: [...versions].sort((first, second) => first - second), previousWrites };
  });
  return startRequest(outbox, call, "inspect", { keys: listKeys(queues, queues), searches, busyQueues });
}

/** Takes the pending writes of each queue that `call` may send, while they fit in one request. The first always does. */
function startSend(outbox: Outbox, call: OutboxCall, queues: KeyQueue[]): PollResult {
  const { request } = startRequest(outbox, call, "send", {});
  const { sentWrites } = request;
  let [cost, maxCost, valueByteCount] = [0, Infinity, 0];
  for (const queue of queues) {
    const start = countInFlight(queue);
    for (let index = start, next = queue.pendingWrites[start]; next && mayCarry(call, next); next = findChainable(outbox, queue, ++index)) {
      const queueMaxCost = Math.min(maxCost, queue.maxRequestBytes);
      const isFull =
        sentWrites.length === outbox.maxRequestWrites ||
        cost + computeCost(next) > queueMaxCost ||
        valueByteCount + next.valueByteCount > MAX_VALUE_BYTES;
      if (isFull && sentWrites.length > 0) break;
      prepareSend(outbox, changeQueue(outbox, queue.key), index);
      next.runningSend = request;
      sentWrites.push(next);
      cost += computeCost(next);
      valueByteCount += next.valueByteCount;
      maxCost = queueMaxCost;
      if (index === start) request.refusedBy.push(...queue.refusedBy);
      if (index === 0) request.busyQueues.push(Object.assign(queue, { isBusy: true }));
    }
  }
  request.sentRecords = sentWrites.sort(compareSequences).map((next) => ({ ...next, write: next.sentWrite ?? next.write }));
  const firstId = sentWrites[0]?.write.operationId;
  if (firstId !== call.repeatedId) [call.repeatedId, call.firstRepeatAt] = [firstId, 0];
  else call.isOverdue = outbox.now - (call.firstRepeatAt ||= outbox.now) > (call.repeatTimeoutMs ?? Infinity);
  return { request };
}
