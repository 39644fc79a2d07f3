// Replays the events that the Go outbox's tests give to its core, and compares the effects. That package's testdata/README.md has the format.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { gunzipSync } from "node:zlib";
import { addCall, detachCall, failTask, type OutboxCall, submitMutation } from "../src/client/outbox/call.js";
import { finishValueFetch, getCancellationResult, startCancellation } from "../src/client/outbox/cancel.js";
import type { MemberClaim } from "../src/client/outbox/forced-copy.js";
import { finishRound, type Forcing, pollForcing } from "../src/client/outbox/forcing.js";
import { createOutbox, handleEvent, type Outbox } from "../src/client/outbox/outbox.js";
import { recordConfirmations, recordProgress } from "../src/client/outbox/progress.js";
import { abortSend, changeQueue } from "../src/client/outbox/queue.js";
import { isFinished, isSameReceipt, type OwnWrite, type WriteRecord } from "../src/client/outbox/record.js";
import { pollCall } from "../src/client/outbox/request.js";
import { failRequest, finishRead, finishSend, recordSendAnswer } from "../src/client/outbox/response.js";
import { createSavepoint, saveFields } from "../src/client/outbox/savepoint.js";
import { moveWrites, recordSavedInPreviousLog, replaceLog } from "../src/client/outbox/successor.js";
import { loadRecords, removeWrite, setState } from "../src/client/outbox/table.js";
import { recordVersion, VersionCache } from "../src/client/outbox/versions.js";
import {
  DeletionForcedError,
  DeletionPendingError,
  type ErrorCode,
  TallyrodError,
  UnconfirmedError,
  type WriteReceipt,
  type WriteState,
} from "../src/index.js";
import { type Hex, ZERO_HASH } from "../src/protocol/bytes.js";
import type { Write } from "../src/protocol/write.js";
import { StatusError } from "../src/routing/status-error.js";

const CORPUS_URL = new URL("../../../internal/client/outbox/testdata/traces.jsonl.gz", import.meta.url);
const FLAGS = [
  "isQueued",
  "isUnconditional",
  "isConfirmed",
  "isReplacement",
  "isDetached",
  "isArchived",
  "mayBeRetried",
  "isStopped",
  "hasMissingHolder",
  "hasForcedCopy",
  "precedesForcedCopy",
  "isForcedOnly",
  "hasGap",
] as const;
const ERROR_CODES = Object.entries<ErrorCode>({
  conflict: "conflict",
  notFound: "not_found",
  outboxFull: "outbox_full",
  unauthorized: "unauthorized",
  unavailable: "unavailable",
  unknownOutcome: "unknown_outcome",
  withdrawn: "withdrawn",
});

/** A Go struct, whose zero fields are omitted. */
class GoStruct {
  constructor(readonly fields: Record<string, unknown> = {}) {}

  getNumber(name: string): number {
    return Number(this.fields[name] ?? 0);
  }

  hasField(name: string): boolean {
    return name in this.fields;
  }

  getText(name: string, hexByteCount = 0): string {
    return ((this.fields[name] ?? "") as string).padEnd(2 * hexByteCount, "0");
  }

  getStruct(name: string): GoStruct {
    return new GoStruct(this.fields[name] as GoStruct["fields"]);
  }

  getList<T>(name: string): T[] {
    return (this.fields[name] ?? []) as T[];
  }

  listStructs(name: string): GoStruct[] {
    return this.getList<GoStruct["fields"]>(name).map((fields) => new GoStruct(fields));
  }
}

function parseReceipt(receipt: GoStruct): WriteReceipt {
  const head = receipt.getStruct("head");
  return {
    log: receipt.getText("log", 32),
    head: { size: head.getNumber("size"), root: head.getText("root", 32) },
    index: receipt.getNumber("index"),
    leafHash: receipt.getText("leafHash", 32),
  };
}

function parseBinding(owner: GoStruct): Write["binding"] {
  const binding = owner.getStruct("binding");
  return owner.hasField("binding")
    ? { nonce: binding.getNumber("nonce"), originGeneration: binding.getNumber("originGeneration") }
    : undefined;
}

function parseWrite(write: GoStruct): Write {
  return {
    key: write.getText("key"),
    version: write.getNumber("version"),
    tombstone: write.hasField("tombstone"),
    binding: parseBinding(write),
    ...(write.hasField("predecessor") && { predecessor: write.getText("predecessor", 32) }),
    ...(write.hasField("isForced") && { forced: true }),
    ...(write.hasField("replacedVersion") && { replacedVersion: write.getNumber("replacedVersion") }),
    ...(write.hasField("maxChainStart") && { maxChainStart: write.getNumber("maxChainStart") }),
    ...(write.hasField("chainDepth") && { chainDepth: write.getNumber("chainDepth") }),
    valueHash: write.getText("valueHash", 32),
    registrationVersion: write.getNumber("registrationVersion"),
    operationId: write.getText("operationId", 16),
    signer: write.getText("signer", 32),
    signature: write.getText("signature", 64),
  };
}

function parseClaim(response: GoStruct): MemberClaim {
  return {
    version: response.getNumber("version"),
    registrationVersion: response.getNumber("registrationVersion"),
    isTombstone: response.hasField("isTombstone"),
    writeNonce: response.getNumber("writeNonce"),
    hasOperation: response.hasField("hasOperation"),
    isAcknowledged: response.hasField("isAcknowledged"),
  };
}

function findWrite(owner: GoStruct, name: string): Write | undefined {
  return owner.hasField(name) ? parseWrite(owner.getStruct(name)) : undefined;
}

/** Omits the operation number, which only the Go SDK stores. */
function parseRecord(record: GoStruct): WriteRecord {
  const findReceipt = (name: string) => (record.hasField(name) ? parseReceipt(record.getStruct(name)) : undefined);
  const findRange = (name: string, range = record.getStruct(name)) =>
    record.hasField(name) ? ([range.getNumber("first"), range.getNumber("last")] as const) : undefined;
  return {
    sequence: record.getNumber("sequence"),
    write: parseWrite(record.getStruct("write")),
    valueByteCount: record.getNumber("valueBytes"),
    state: record.getText("state") as WriteState,
    knownVersion: record.getNumber("knownVersion"),
    conditionalVersion: record.getNumber("conditionalVersion"),
    receipt: findReceipt("receipt"),
    previousReceipt: findReceipt("previousReceipt"),
    copyVersions: findRange("copyVersions"),
    chainedVersions: findRange("chainedVersions"),
    forcedCopy: findWrite(record, "forcedCopy"),
    ...Object.fromEntries(FLAGS.map((flag) => [flag, record.hasField(flag)])),
  };
}

/** Returns the fields that {@link parseRecord} returns. */
function describeRecord(record: WriteRecord): WriteRecord {
  const { sequence, write, valueByteCount, state, knownVersion, receipt, previousReceipt, copyVersions, chainedVersions } = record;
  return {
    sequence,
    write,
    valueByteCount,
    state,
    knownVersion,
    conditionalVersion: record.conditionalVersion ?? 0,
    receipt,
    previousReceipt,
    copyVersions,
    chainedVersions,
    forcedCopy: record.forcedCopy,
    ...Object.fromEntries(FLAGS.map((flag) => [flag, !!record[flag]])),
  };
}

function parseError(encoded: unknown): Error | undefined {
  if (!encoded) return undefined;
  const kinds = new GoStruct(encoded as GoStruct["fields"]);
  if (kinds.hasField("unconfirmed")) return new UnconfirmedError("unconfirmed", "");
  const code = ERROR_CODES.find(([kind]) => kinds.hasField(kind))?.[1];
  const error = code ? new TallyrodError(code, "") : new Error();
  return kinds.hasField("status") ? Object.assign(new StatusError(kinds.getNumber("status"), "", ""), { cause: error }) : error;
}

function describeError(error: unknown): object | undefined {
  if (!(error instanceof Error)) return undefined;
  const kinds: Record<string, unknown> = { ...describeError(error.cause) };
  if (error instanceof UnconfirmedError) kinds.unconfirmed = true;
  if (error instanceof DeletionForcedError) kinds.deletionForced = true;
  if (error instanceof DeletionPendingError) kinds.deletionPending = true;
  if (error instanceof StatusError) kinds.status = error.status;
  else for (const [kind, code] of ERROR_CODES) if (error instanceof TallyrodError && error.code === code) kinds[kind] = true;
  return kinds;
}

function parseResult(result: GoStruct) {
  return { record: result.hasField("state") ? parseRecord(result) : undefined, problem: result.fields.problem, error: result.fields.err };
}

function describeResult(record: OwnWrite | undefined, error?: unknown) {
  return { record: record && describeRecord(record), problem: describeError(record?.problem), error: describeError(error) };
}

/** The order of the calls in an effect does not matter. The driver derives the changes of values from those of the records. */
function parseEffects(effects: GoStruct) {
  const request = effects.getStruct("request");
  return {
    stored: effects.listStructs("stored").map(parseRecord),
    removed: effects.listStructs("removed").map(parseRecord),
    reports: effects.listStructs("reports").map(parseResult),
    woken: new Set(effects.getList("woken")),
    aborted: new Set(effects.getList("aborted")),
    retriesStopped: new Set(effects.getList("retriesStopped")),
    request: effects.hasField("request") && {
      kind: request.getText("kind"),
      keys: request.getList("keys"),
      isOptional: request.hasField("isOptional"),
      searches: request
        .listStructs("searches")
        .map((search) => [search.getText("key"), search.getList("versions"), search.listStructs("previousWrites").map(parseRecord)]),
      writes: request.listStructs("writes").map(parseRecord),
      refusedBy: request.getList("refusedBy"),
    },
    wakesForcing: effects.hasField("wakesForcing"),
    rounds: effects
      .listStructs("rounds")
      .map((round) => [
        round.getText("deletion", 16),
        round.getText("key"),
        round.getNumber("version"),
        round.getText("operationId", 16),
        findWrite(round, "copy"),
        round.hasField("isDetached"),
        round.hasField("isRepeated"),
      ]),
    isDone: effects.hasField("isDone"),
    wakeAt: effects.getNumber("wakeAt"),
    results: effects.listStructs("results").map(parseResult),
  };
}
type Effects = ReturnType<typeof parseEffects>;

/** Gives the core the Go package's interface. The SDK undoes the events of a failed commit, so only this class tracks which changes are stored. */
class TraceDriver {
  readonly #outbox: Outbox;
  readonly #calls = new Map<number, OutboxCall>();
  readonly #storedStates = new Map<Hex, WriteState>();
  /** Every state change so far. A discarded one is undefined. */
  readonly #changes: (OwnWrite | undefined)[] = [];
  #storedCount = 0;
  /** The number of changes up to each deletion's latest copy, which counts as one. */
  readonly #copyChangeCounts = new Map<Hex, number>();
  /** The number of each write in the Go client's operation log. */
  readonly #operations = new Map<Hex, number>();

  constructor(config: GoStruct) {
    this.#outbox = createOutbox({
      maxByteCount: config.getNumber("maxBytes"),
      maxFinishedWrites: config.getNumber("maxFinishedWrites"),
      maxArchivedWrites: config.getNumber("maxArchivedWrites"),
      maxKnownVersions: config.getNumber("maxKnownVersions"),
      versionLifetimeMs: config.getNumber("versionLifetime"),
      maxSentVersionAgeMs: config.getNumber("maxSentVersionAge"),
      maxRequestWrites: config.getNumber("maxRequestWrites"),
      maxBackgroundKeys: config.getNumber("maxRequestWrites"),
      maxChainWrites: config.getNumber("maxChainWrites"),
      maxChainRequests: config.getNumber("maxChainRequests"),
      maxChainedValueBytes: config.getNumber("maxChainedValueBytes"),
      maxSearchedVersions: config.getNumber("maxSearchedVersions"),
      minSplitBytes: config.getNumber("minSplitBytes"),
      maxRefusals: config.getNumber("maxRefusals"),
      minResendDelayMs: config.getNumber("minResendDelay"),
      maxResendDelayMs: config.getNumber("maxResendDelay"),
      forceDelayMs: config.getNumber("forceDelay"),
      minForceDelayMs: config.getNumber("minForceDelay"),
      maxForcingSlots: config.getNumber("maxForcingSlots"),
      maxFinalRounds: config.getNumber("maxFinalRounds"),
      acknowledgedPollIntervalMs: config.getNumber("acknowledgedPollInterval"),
      maxForcingDelayMs: config.getNumber("maxForcingDelay"),
      maxOfferAgeMs: config.getNumber("maxOfferAge"),
      maxQueryAgeMs: config.getNumber("maxQueryAge"),
      minVersionSkip: config.getNumber("minVersionSkip"),
      forcesDeletions: config.hasField("forcesDeletions"),
      logId: config.getStruct("log").getText("id", 32),
      logBinding: parseBinding(config.getStruct("log")),
      signerKey: config.hasField("signer") ? config.getText("signer", 32) : undefined,
      signerHash: config.getText("signerHash", 32),
      isOwner: config.hasField("isOwner"),
      getSignature: () => "01".padEnd(128, "0"),
      archivesAll: false,
    });
  }

  replayEvent(now: number, type: string, event: GoStruct): Effects {
    const outbox = this.#outbox;
    const id = event.getNumber("call");
    const call =
      this.#calls.get(id) ??
      addCall(outbox, {
        isBackground: id === 0,
        requiresConfirmation: event.hasField("requiresConfirmation"),
        skipsConfirmation: event.hasField("skipsConfirmation"),
        repeatTimeoutMs: event.getNumber("repeatTimeout") || undefined,
        replacementId: event.getText("replacementId", 16),
      });
    this.#calls.set(id, call);
    outbox.runningCalls.add(call);
    outbox.isBackgroundWoken = outbox.isForcingWoken = false;
    for (const other of this.#calls.values()) other.isWoken = other.stopsRetries = false;
    const listCalls = (matches: (call: OutboxCall, id: number) => unknown) =>
      new Set([...this.#calls].flatMap(([otherId, other]) => (matches(other, otherId) ? otherId : [])));
    const abortedIds = listCalls((other) => other.runningRequest?.isAborted);
    const applyEvent = () => handleEvent(outbox, now, () => this.#applyEvent(type, event, call));
    if (!/^(Commit|Collect)/.test(type)) this.#applyAndUndo(applyEvent);
    const deletionId = event.getText("deletion", 16);
    const findCopy = () => outbox.writesById.get(deletionId)?.forcedCopy;
    const previousCopy = findCopy();
    const effects = applyEvent();
    if ((findCopy() ?? previousCopy) !== previousCopy) this.#copyChangeCounts.set(deletionId, this.#changes.push(undefined));
    this.#changes.push(...outbox.stateChanges);
    const listDirty = (isKept: boolean) =>
      [...outbox.dirtyWrites].filter(({ write }) => outbox.writesById.has(write.operationId) === isKept).map(describeRecord);
    return {
      ...parseEffects(new GoStruct()),
      stored: listDirty(true),
      removed: listDirty(false),
      woken: listCalls((other) => (other.isBackground ? outbox.isBackgroundWoken : other.isWoken)),
      aborted: listCalls((other, otherId) => other.runningRequest?.isAborted && !abortedIds.has(otherId)),
      retriesStopped: listCalls((other) => other.stopsRetries),
      wakesForcing: outbox.isForcingWoken,
      ...effects,
    };
  }

  /** An event that was undone must leave no trace. A savepoint omits the caches' contents, so this one gets empty caches. */
  #applyAndUndo(applyEvent: () => unknown): void {
    const rollBack = createSavepoint(this.#outbox);
    Object.assign(this.#outbox, { keyVersions: new VersionCache(16), registrations: new VersionCache(16) });
    applyEvent();
    rollBack();
  }

  #applyEvent(type: string, event: GoStruct, call: OutboxCall): Partial<Effects> {
    const outbox = this.#outbox;
    const holders = event
      .listStructs("holders")
      .map((holder) => ({ write: parseWrite(holder.getStruct("write")), receipt: parseReceipt(holder.getStruct("receipt")) }));
    const listReceipts = (name: string) => event.listStructs(name).map(parseReceipt);
    for (const holder of event.listStructs("holders")) this.#recordOperation(holder);
    switch (type) {
      case "Load":
        for (const record of event.listStructs("records")) this.#recordOperation(record);
        for (const { write, state } of event.listStructs("records").map(parseRecord)) this.#storedStates.set(write.operationId, state);
        loadRecords(outbox, event.listStructs("records").map(parseRecord), event.hasField("isShared"));
        break;
      case "Submit":
        for (const mutation of event.listStructs("mutations")) {
          const { key, valueHash, operationId } = parseWrite(mutation);
          const value = valueHash === ZERO_HASH ? undefined : new Uint8Array(mutation.getNumber("value"));
          const expectedVersion = mutation.hasField("isConditional") ? mutation.getNumber("expectedVersion") : undefined;
          submitMutation(
            outbox,
            call,
            { key, valueHash, operationId, value, expectedVersion },
            event.getNumber("remainingTime") || Infinity,
          );
        }
        break;
      case "Cancel":
        startCancellation(outbox, call, event.getText("operationId", 16));
        break;
      case "Poll":
        return this.#pollCall(call, event.getNumber("remainingTime") || Infinity);
      case "Detach":
        call.isDetached = !event.hasField("awaitsForcing");
        detachCall(outbox, call, parseError(event.fields.cause));
        break;
      case "Collect":
        outbox.runningCalls.delete(call);
        return { results: this.#collectResults(call, parseError(event.fields.commitErr)) };
      case "ReadFinished":
        finishRead(outbox, call, holders, listReceipts("savedReceipts"), event.hasField("isSaved"));
        break;
      case "ValueFetched":
        finishValueFetch(outbox, call, new Uint8Array(event.getNumber("value")), event.getText("valueHash", 32));
        break;
      case "SendAnswered":
        recordSendAnswer(outbox, call, {
          replicaUrl: event.getText("replica"),
          holders,
          refusals: event.getList("refusals").map(parseError),
          isConfirmed: event.hasField("isConfirmed"),
        });
        break;
      case "SendFinished":
        finishSend(outbox, call, event.hasField("isConfirmed"), parseError(event.fields.policyErr));
        break;
      case "RequestFailed":
        failRequest(outbox, call, parseError(event.fields.err), event.hasField("isRetryable"));
        break;
      case "Committed":
        return { reports: this.#commitChanges(event.getNumber("changeCount")) };
      case "CommitFailed":
        this.#discardUnstored(event.getList("absentSequences"), parseError(event.fields.err));
        break;
      case "VersionRead":
        recordVersion(outbox, event.getText("key"), event.getNumber("version"));
        break;
      case "PollForcing": {
        const isCopyStored = ({ operationId }: Forcing) => (this.#copyChangeCounts.get(operationId) ?? 0) <= this.#storedCount;
        const { rounds, isDone, wakeAt = 0 } = pollForcing(outbox, event.hasField("isResendPaused"), isCopyStored);
        return {
          isDone,
          wakeAt,
          rounds: rounds.map((round) => [
            round.deletionId,
            round.key,
            round.version,
            round.operationId,
            round.offeredCopy,
            !!round.isDetached,
            !!round.isRepeated,
          ]),
        };
      }
      case "ForceAnswered":
        finishRound(outbox, event.getText("deletion", 16), {
          claims: event.listStructs("responses").map(parseClaim),
          quorum: event.getNumber("quorum"),
          versionSkip: event.getNumber("versionSkip"),
        });
        break;
      case "ClockSuspended":
        outbox.keyVersions.suspendedAt = outbox.now;
        break;
      case "OperationsConfirmed":
        recordConfirmations(outbox, ({ write }) => (this.#operations.get(write.operationId) ?? Infinity) <= event.getNumber("operation"));
        break;
      case "Progress":
        recordProgress(
          outbox,
          event.getNumber("savedSize"),
          event.getNumber("consistentSize"),
          (receipt) =>
            (["dropped", "saved"] as const).find((state) =>
              listReceipts(`${state}Receipts`).some((other) => isSameReceipt(other, receipt)),
            ) ?? "receipted",
        );
        break;
      case "LogReplaced": {
        const [{ logId }, savedSize] = [outbox, event.getNumber("savedSize")];
        replaceLog(outbox, event.getStruct("log").getText("id", 32), parseBinding(event.getStruct("log")));
        moveWrites(
          outbox,
          () => event.hasField("keepsConfirmedWrites"),
          ({ log, index }) => (log === logId ? index : 0) < savedSize,
        );
        break;
      }
      case "PreviousReceiptSaved": {
        const [own, receipt] = [outbox.writesById.get(event.getText("operationId", 16)), parseReceipt(event.getStruct("receipt"))];
        saveFields(outbox, [own]);
        if (own?.state === "receipted" && isSameReceipt(own.receipt, receipt)) setState(outbox, own, "saved");
        else if (own) recordSavedInPreviousLog(outbox, changeQueue(outbox, own.write.key), [receipt]);
        break;
      }
      default:
        throw new Error(`event type ${type} is unknown`);
    }
    return {};
  }

  #recordOperation(holder: GoStruct): void {
    if (holder.hasField("operation"))
      this.#operations.set(holder.getStruct("write").getText("operationId", 16), holder.getNumber("operation"));
  }

  #pollCall(call: OutboxCall, remainingMs: number): Partial<Effects> {
    const { request, isDone = false, wakeAt = 0 } = pollCall(this.#outbox, call, remainingMs);
    if (!request) return { isDone, wakeAt };
    const { kind, keys, isOptional = false, refusedBy } = request;
    const searches = request.searches.map(({ key, searchedVersions, previousWrites }) => [
      key,
      searchedVersions,
      previousWrites.map(describeRecord),
    ]);
    return { request: { kind, keys, isOptional, searches, writes: request.sentRecords.map(describeRecord), refusedBy } };
  }

  #commitChanges(changeCount: number): Effects["reports"] {
    const committed = this.#changes.slice(this.#storedCount, changeCount).flatMap((change) => change ?? []);
    for (const { write, state } of committed) this.#storedStates.set(write.operationId, state);
    if ([...this.#copyChangeCounts.values()].some((count) => this.#storedCount < count && count <= changeCount))
      [this.#outbox.forcingWakeAt, this.#outbox.isForcingWoken] = [this.#outbox.now, true];
    this.#storedCount = changeCount;
    return committed.map((change) => describeResult(change));
  }

  #discardUnstored(absentSequences: number[], error: unknown): void {
    const outbox = this.#outbox;
    for (const [index, change] of this.#changes.entries()) {
      if (!change || this.#storedStates.has(change.write.operationId)) continue;
      const own = outbox.writesById.get(change.write.operationId);
      if (!absentSequences.includes(change.sequence)) this.#storedStates.set(change.write.operationId, "pending");
      else if (!own || own.waitingTask) this.#changes[index] = undefined;
      if (this.#changes[index] || !own?.waitingTask) continue;
      abortSend(own);
      failTask(outbox, own.waitingTask, error);
      removeWrite(outbox, own, false);
      Object.assign(own, { state: "failed", waitingTask: undefined });
    }
  }

  /** Hides a write before it is stored, and a finished state before that is stored. */
  #findVisible(own: OwnWrite | undefined): OwnWrite | undefined {
    const state = own && this.#storedStates.get(own.write.operationId);
    return state && (isFinished(own) && own.state !== state ? { ...own, state, problem: undefined } : own);
  }

  #collectResults(call: OutboxCall, commitError: Error | undefined): Effects["results"] {
    const unknownOutcome = commitError && new TallyrodError("unknown_outcome", "", { cause: commitError });
    if (call.canceledWrite ?? call.tasks.length === 0) {
      const { lastRecord, error } = getCancellationResult(call);
      return [describeResult(this.#findVisible(lastRecord), (lastRecord && unknownOutcome) ?? error)];
    }
    return call.tasks.map(({ operationId, result: { lastRecord, error } = {} }) => {
      const stored = this.#findVisible(this.#outbox.writesById.get(operationId));
      if (commitError && error && lastRecord) {
        if (!stored && (lastRecord.state === "pending" || commitError instanceof TallyrodError))
          return { ...describeResult(lastRecord, unknownOutcome), record: undefined };
        if (stored?.state === "pending" && lastRecord.state !== "pending") return describeResult(stored, unknownOutcome);
      }
      return describeResult(lastRecord, error);
    });
  }
}

test("the outbox's core has the effects of the Go package's traces", () => {
  const lines = gunzipSync(readFileSync(CORPUS_URL)).toString().trimEnd().split("\n");
  assert.ok(lines.length > 1000, `the corpus has ${lines.length} lines`);
  let driver: TraceDriver | undefined;
  for (const [index, line] of lines.entries()) {
    const [now, type, event, effects] = JSON.parse(line) as [number, string, GoStruct["fields"], GoStruct["fields"]];
    const position = { lineNumber: index + 1, type };
    if (type === "New") driver = new TraceDriver(new GoStruct(event));
    else assert.deepEqual([position, driver?.replayEvent(now, type, new GoStruct(event))], [position, parseEffects(new GoStruct(effects))]);
  }
});
