import { checkInteger, checkType, TallyrodError } from "../errors.js";
import { generateRandomHex, ZERO_HASH } from "../protocol/bytes.js";
import { getElement, isFulfilled, isObject } from "../protocol/check.js";
import { decode, encode } from "../protocol/codec.js";
import type { Checkpoint, Log } from "../protocol/log.js";
import type { TreeHead } from "../protocol/merkle.js";
import { MAX_READ_KEYS } from "../protocol/observation.js";
import { learnPolicies } from "../protocol/owner-policy.js";
import {
  ANY_VERSION,
  deriveNonce,
  type KeyQuery,
  listViews,
  MAX_REQUEST_KEYS,
  observeRead,
  ReadRequest,
  ReadResponse,
  verifyRead,
} from "../protocol/receipt.js";
import { type Entry, findKeyProblem, hashEntry, type Write } from "../protocol/write.js";
import { getHttpStatus, TOO_LARGE_STATUS } from "../routing/status-error.js";
import type { Exchange, Exchanger, ExchangeResult } from "./exchange.js";
import type { Holder } from "./outbox/history.js";
import type { Call } from "./policy.js";
import type { Item, Query, WriteReceipt } from "./results.js";
import { logOperation } from "./session.js";

/** Throws an `invalid` error for a key that no write can have. */
export function checkKey(key: string): void {
  const problem = findKeyProblem(key);
  if (problem) throw new TallyrodError("invalid", problem);
}

type ReadHooks = Pick<Exchange<ReadResponse>, "onValid">;

/** The read's tick serves as the receipt of each record, because one in the initial state of a successor log has no entry. */
export interface ReadRecords {
  holders: Holder[];
  isConfirmed: boolean;
  tickReceipt: WriteReceipt;
}

/** Returns `queries` without their known versions if `log` is a successor, which may have given a lost write's version to another. */
export function clearAmbiguousVersions(log: Log, queries: KeyQuery[]): KeyQuery[] {
  return queries.map((query) =>
    log.descriptor.generation > 0 && query.knownVersion < ANY_VERSION ? { ...query, knownVersion: 0 } : query,
  );
}

async function readUnverified({ context: { network } }: Exchanger, { scope }: Call, queries: KeyQuery[]): Promise<(Write | undefined)[]> {
  const request = encode(ReadRequest, { nonce: generateRandomHex(32), queries, views: listViews([]) });
  const { encoded } = await network.nodes.callServer(scope, network.provider, { route: "/v1/read", request, isWrite: false });
  return decode(ReadResponse, encoded).results.map(({ state }) => state.record);
}

/** Makes one verified read. */
export function readKeys(exchanger: Exchanger, call: Call, queries: KeyQuery[], hooks?: ReadHooks): Promise<ExchangeResult<ReadResponse>> {
  return exchanger.run(call, ReadResponse, (views, log) => {
    const request = {
      nonce: deriveNonce(generateRandomHex(32), views.at(-1)?.checkpoint),
      queries: clearAmbiguousVersions(log, queries),
      views: listViews(views),
    };
    return {
      ...hooks,
      kind: "read",
      queriedKeys: queries.map(({ key }) => key),
      recordCount: queries.every(({ knownVersion }) => knownVersion === ANY_VERSION) ? queries.length : 0,
      request: encode(ReadRequest, request),
      async verify(log, response) {
        // A record whose policy is still missing is rejected like any forged one.
        if (response.results.some(({ state, endorsement }) => log.needsPolicies(state.record, endorsement)))
          await isFulfilled(learnPolicies(log, (page) => readUnverified(exchanger, call, page)));
        return verifyRead(log, views, request, response);
      },
      observe: (response) => observeRead(request, response),
    };
  });
}

/** Returns the records of those `keys` that have one, without their values. This read serves a write and is not in the operation log. */
export async function readRecords(exchanger: Exchanger, call: Call, keys: string[], hooks?: ReadHooks): Promise<ReadRecords> {
  const { response, isConfirmed, log } = await readKeys(
    exchanger,
    call,
    keys.map((key) => ({ key, knownVersion: ANY_VERSION })),
    hooks,
  );
  const tickReceipt = buildReceipt(log, response.checkpoint, response.checkpoint.size - 1, response.tick);
  const holders = response.results.flatMap(({ state }) => (state.record ? { write: state.record, receipt: tickReceipt } : []));
  return { holders, isConfirmed, tickReceipt };
}

/** Returns the receipt of the `entry` at `index` under a checkpoint of `log`. */
export function buildReceipt(log: Log, { size, root }: Checkpoint, index: number, entry: Entry): WriteReceipt {
  return { log: log.id, head: { size, root }, index, leafHash: hashEntry(entry) };
}

/** Reads keys at one log position, and adds them to the operation log. */
export async function readItems(exchanger: Exchanger, call: Call, queries: KeyQuery[]): Promise<Item[]> {
  const { response, isConfirmed, log } = await readKeys(exchanger, call, queries, {
    onValid: (valid, session) =>
      queries.forEach((query, index) => logOperation(session, { ...buildProviderItem(query, valid, index), isWrite: false })),
  });
  return clearAmbiguousVersions(log, queries).map((query, index) => ({
    ...buildProviderItem(query, response, index),
    confirmed: isConfirmed,
  }));
}

/** Validates any number of `queries`, and reads them in as few calls of `readPart` as their values allow. Up to 64 keys are never split. */
export async function readInParts(queries: readonly (string | Query)[], readPart: (part: KeyQuery[]) => Promise<Item[]>): Promise<Item[]> {
  checkType(Array.isArray(queries), "queries", queries, "an array");
  const keyQueries = [...queries].map((query) => {
    checkType(typeof query === "string" || isObject(query), "a query", query, "a key or an object with one");
    const { key, knownVersion = 0 }: Query = typeof query === "string" ? { key: query } : query;
    checkKey(key);
    checkInteger("knownVersion", knownVersion, 0, ANY_VERSION);
    return { key, knownVersion };
  });
  const items: Item[] = [];
  for (let keyCount = MAX_REQUEST_KEYS; items.length < keyQueries.length;) {
    const part = keyQueries.slice(items.length, items.length + keyCount);
    try {
      items.push(...(await readPart(part)));
      keyCount = Math.min(2 * keyCount, MAX_REQUEST_KEYS);
    } catch (error) {
      if (getHttpStatus(error) !== TOO_LARGE_STATUS || keyQueries.length <= MAX_READ_KEYS || part.length === 1) throw error;
      keyCount = Math.max(1, part.length >> 2);
    }
  }
  return items;
}

/** Reports whether the answer to `query` has the value of `record`. */
export function needsValue({ knownVersion }: KeyQuery, record: Write): boolean {
  return !record.tombstone && record.version !== knownVersion && knownVersion < ANY_VERSION;
}

/** Returns the unconfirmed answer to `query`. */
export function buildItem(query: KeyQuery, record: Write | undefined, value: Uint8Array | undefined, { size, root }: TreeHead): Item {
  return {
    key: query.key,
    found: record?.tombstone === false,
    version: record?.version ?? 0,
    unchanged: record?.version === query.knownVersion,
    value: record && needsValue(query, record) ? value : undefined,
    valueHash: record?.valueHash ?? ZERO_HASH,
    signer: record?.signer,
    registrationVersion: record?.registrationVersion ?? 0,
    head: { size, root },
    confirmed: false,
    fromAggregators: false,
  };
}

function buildProviderItem(query: KeyQuery, { checkpoint, results }: ReadResponse, index: number): Item {
  const { state, value } = getElement(results, index);
  return buildItem(query, state.record, value, checkpoint);
}
