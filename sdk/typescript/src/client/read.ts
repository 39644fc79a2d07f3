import { checkInteger, TallyrodError } from "../errors.js";
import { generateRandomHex, ZERO_HASH } from "../protocol/bytes.js";
import { getElement } from "../protocol/check.js";
import { encode } from "../protocol/codec.js";
import type { Log } from "../protocol/log.js";
import { MAX_READ_KEYS } from "../protocol/observation.js";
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
import { findKeyProblem, type Write } from "../protocol/write.js";
import { getHttpStatus, TOO_LARGE_STATUS } from "../routing/status-error.js";
import type { Exchange, Exchanger, ExchangeResult } from "./exchange.js";
import type { Call } from "./policy.js";
import type { Item, Query } from "./results.js";
import { logOperation } from "./session.js";

/** Throws an `invalid` error for a key that no write can have. */
export function checkKey(key: string): void {
  const problem = findKeyProblem(key);
  if (problem) throw new TallyrodError("invalid", problem);
}

type ReadHooks = Pick<Exchange<ReadResponse>, "onValid" | "onStored">;

/** Returns `queries` without their known versions if `log` is a successor, which may have given a lost write's version to another. */
function clearAmbiguousVersions(log: Log, queries: KeyQuery[]): KeyQuery[] {
  return queries.map((query) =>
    log.descriptor.generation > 0 && query.knownVersion < ANY_VERSION ? { ...query, knownVersion: 0 } : query,
  );
}

/** Makes one verified read. */
function readKeys(exchanger: Exchanger, call: Call, queries: KeyQuery[], hooks?: ReadHooks): Promise<ExchangeResult<ReadResponse>> {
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
      verify: (log, response) => verifyRead(log, views, request, response),
      observe: (response) => observeRead(request, response),
    };
  });
}

/** Returns the record of `key` without transferring its value. This read serves a write and is not in the operation log. */
export async function readRecord(
  exchanger: Exchanger,
  call: Call,
  key: string,
  hooks?: ReadHooks,
): Promise<{ record: Write | undefined; isConfirmed: boolean }> {
  const { response, isConfirmed } = await readKeys(exchanger, call, [{ key, knownVersion: ANY_VERSION }], hooks);
  return { record: response.results[0]?.state.record, isConfirmed };
}

/** Reads keys at one log position, and adds them to the operation log. */
export async function readItems(exchanger: Exchanger, call: Call, queries: KeyQuery[]): Promise<Item[]> {
  const { response, isConfirmed, log } = await readKeys(exchanger, call, queries, {
    onValid: (valid, session) =>
      queries.forEach((query, index) => logOperation(session, { ...buildItem(query, valid, index), isWrite: false })),
  });
  return clearAmbiguousVersions(log, queries).map((query, index) => ({ ...buildItem(query, response, index), confirmed: isConfirmed }));
}

/** Validates any number of `queries`, and reads them in as few calls of `readPart` as their values allow. Up to 64 keys are never split. */
export async function readInParts(queries: readonly (string | Query)[], readPart: (part: KeyQuery[]) => Promise<Item[]>): Promise<Item[]> {
  const keyQueries = queries.map((query) => {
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

function buildItem({ key, knownVersion }: KeyQuery, { checkpoint, results }: ReadResponse, index: number): Omit<Item, "confirmed"> {
  const { state, value } = getElement(results, index);
  const found = state.record?.tombstone === false;
  const unchanged = state.record?.version === knownVersion;
  return {
    key,
    found,
    version: state.record?.version ?? 0,
    unchanged,
    value: found && !unchanged && knownVersion < ANY_VERSION ? value : undefined,
    valueHash: state.record?.valueHash ?? ZERO_HASH,
    head: { size: checkpoint.size, root: checkpoint.root },
  };
}
