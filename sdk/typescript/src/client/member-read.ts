import { runDetached, type Scope } from "../concurrency/scope.js";
import { TallyrodError } from "../errors.js";
import { generateRandomHex, ZERO_HASH } from "../protocol/bytes.js";
import { check, getElement, isFulfilled } from "../protocol/check.js";
import { decode, encode } from "../protocol/codec.js";
import type { Endpoint, LogConfiguration } from "../protocol/configuration.js";
import { Cosigners } from "../protocol/confirmation.js";
import { hashValue } from "../protocol/hash.js";
import { findAgreedRecord, findQuorumAcrossRounds, MemberReadRequest, MemberReadResponse } from "../protocol/member-read.js";
import { learnPolicies } from "../protocol/owner-policy.js";
import type { KeyQuery } from "../protocol/receipt.js";
import { MAX_VALUE_BYTES, type Write } from "../protocol/write.js";
import { StatusError, TOO_LARGE_STATUS } from "../routing/status-error.js";
import type { Network } from "./network.js";
import { buildItem, clearAmbiguousVersions, needsValue } from "./read.js";
import { DeletionPendingError, type Item } from "./results.js";

const ROUTE = "/v1/member-read";
const TIMEOUT_MS = 2000;
/** Every member that is asked sends this much. Further values come from one, in one more round trip. */
const SHARED_VALUE_BYTES = 8192;
/** While the records change, a read makes overlapping rounds, until the members' answers cover a common time. */
const SAMPLE_INTERVAL_MS = 15;
const SAMPLE_COUNT = 24;
/** A value that has to be fetched afterwards would be replaced by then. */
const SAMPLED_VALUE_BYTES = 64 << 10;

/** Lets only the first attempt of a read that downloads values postpone its timeout. Repeated attempts would do so for ever. */
export interface DownloadBudget {
  isSpent?: boolean;
}

interface AgreedRecord {
  query: KeyQuery;
  record: Write | undefined;
  /** Whether the result includes `value`. */
  isNeeded: boolean;
  value: Uint8Array | undefined;
}

interface AgreedRead {
  item: Item;
  record: Write | undefined;
}

/** Makes one attempt to read from the members of `configuration`. The read has no receipt of the provider, so it is in no attestation. */
export async function readFromMembers(
  network: Network,
  parent: Scope,
  configuration: LogConfiguration,
  keys: KeyQuery[],
  budget: DownloadBudget,
): Promise<Item[]> {
  return (await readAgreed(network, parent, configuration, keys, budget)).map(({ item }) => item);
}

/** Returns 2f + 1 responses with the same records. Members at different distances never have the same record of a frequently written key in one round. */
async function collectQuorum(network: Network, parent: Scope, cosigners: Cosigners, queries: KeyQuery[]): Promise<MemberReadResponse[]> {
  const { nodes } = network;
  const { group, quorum } = cosigners;
  const responsesByMember = group.map((): MemberReadResponse[] => []);
  const findPending = () =>
    queries.find(
      (_, index) =>
        responsesByMember.filter((responses) => responses.at(-1)?.claims[index]?.kind === "deletion_pending").length >
        group.length - quorum,
    );
  let agreeing: MemberReadResponse[] | undefined;
  const isComplete = () => Boolean((agreeing ??= findQuorumAcrossRounds(responsesByMember, quorum)) ?? findPending());
  const runRound = (scope: Scope, maxValueBytes: number) => {
    const request = { nonce: generateRandomHex(32), queries, maxValueBytes };
    const parse = async (encoded: Uint8Array, member: Endpoint) => {
      const response = decode(MemberReadResponse, encoded);
      await cosigners.verifyMemberRead(request, group.indexOf(member), response);
      getElement(responsesByMember, group.indexOf(member)).push(response);
    };
    const call = {
      endpoints: nodes.orderEndpoints(group),
      route: ROUTE,
      request: encode(MemberReadRequest, request),
      parse,
      maxResponseBytes: 0,
      maxHedgeDelayMs: TIMEOUT_MS / 2, // The provider can inflate the estimate of a round trip.
    };
    return scope.run((limited) => nodes.callMany(limited, { ...call, neededCount: quorum, isFinal: () => true, isComplete }), {
      timeoutMs: nodes.roundTrip.extendTimeout(TIMEOUT_MS),
    });
  };
  for (let count = 0; count < 2 && !isComplete(); count++) {
    await runRound(parent, SHARED_VALUE_BYTES).catch((error: unknown) => {
      if (responsesByMember.filter((responses) => responses.length > count).length >= quorum) return;
      runDetached(network.checkStatusAfterFailure());
      if (!isComplete()) throw error;
    });
  }
  if (!isComplete() && responsesByMember.some(([first, second]) => first && second && isChanged(first, second))) {
    await parent.run(async (scope) => {
      const sample = async (_: unknown, index: number) => {
        await scope.sleep(index * SAMPLE_INTERVAL_MS);
        await runRound(scope, SAMPLED_VALUE_BYTES);
        check(isComplete(), "the members disagree");
      };
      await isFulfilled(Promise.any(Array.from({ length: SAMPLE_COUNT }, sample)));
    });
  }
  const pending = findPending();
  if (pending) throw new DeletionPendingError(pending.key);
  if (!agreeing) throw new TallyrodError("unavailable", `fewer than ${quorum} aggregators have the same record on one branch`);
  return agreeing;
}

function isChanged(first: MemberReadResponse, second: MemberReadResponse): boolean {
  return first.claims.some(({ recordHash }, index) => recordHash !== second.claims[index]?.recordHash);
}

async function readAgreed(
  network: Network,
  parent: Scope,
  configuration: LogConfiguration,
  keys: KeyQuery[],
  budget: DownloadBudget,
): Promise<AgreedRead[]> {
  const { log } = network;
  const cosigners = new Cosigners(network.genesis.id, log, configuration);
  const queries = clearAmbiguousVersions(log, keys);
  network.prefetchStatus();
  const agreeing = await collectQuorum(network, parent, cosigners, queries);
  await network.waitForRecentStatus(parent);
  const isInForce = log.id === network.log.id && !network.isRetired && network.findTrustedConfiguration(configuration.sequence);
  check(isInForce, "the log is retired, or its aggregators have been replaced");

  const needsPolicies = agreeing.some(({ records }) => records.some(({ record, endorsement }) => log.needsPolicies(record, endorsement)));
  if (needsPolicies && !keys[0]?.key.startsWith("\0")) {
    const readPage = async (page: KeyQuery[]) =>
      (await readAgreed(network, parent, configuration, page, budget)).map(({ record }) => record);
    await isFulfilled(learnPolicies(log, readPage));
  }
  const agreed = await Promise.all(
    queries.map(async (query, index): Promise<AgreedRecord> => {
      const { record, value } = await findAgreedRecord(log, agreeing, index, query.key);
      const isNeeded = !!record && needsValue(query, record);
      return { query, record, isNeeded, value: isNeeded ? value : undefined };
    }),
  );
  await fetchValues(network, parent, cosigners, agreed, budget);
  return agreed.map(({ query, record, value }) => ({
    item: { ...buildItem(query, record, value, { size: 0, root: ZERO_HASH }), confirmed: true, fromAggregators: true },
    record,
  }));
}

/** Sets the values that `agreed` lacks. Each request asks for all of them, and starts at another member, because a faulty one may send a single value. */
async function fetchValues(
  { nodes }: Network,
  scope: Scope,
  { group, quorum }: Cosigners,
  agreed: AgreedRecord[],
  budget: DownloadBudget,
): Promise<void> {
  const endpoints = nodes.orderEndpoints(group);
  const maxResponseBytes = budget.isSpent ? 0 : Infinity;
  for (; ; endpoints.push(...endpoints.splice(0, 1))) {
    if (agreed.reduce((sum, { value }) => sum + (value?.length ?? 0), 0) > MAX_VALUE_BYTES)
      throw new StatusError(TOO_LARGE_STATUS, ROUTE, `the values exceed ${MAX_VALUE_BYTES} bytes`);
    const missing = agreed.filter(({ isNeeded, value }) => isNeeded && !value);
    if (missing.length === 0) return;
    budget.isSpent = true;
    const queries = missing.map(({ query: { key } }) => ({ key, knownVersion: 0 }));
    const parse = async (encoded: Uint8Array) => {
      const { records } = decode(MemberReadResponse, encoded);
      const values = await Promise.all(
        records.map(async ({ value }, index) => ((await hashValue(value)) === missing[index]?.record?.valueHash ? value : undefined)),
      );
      check(values.some(Boolean), `the aggregator lacks the value of key ${JSON.stringify(queries[0]?.key)}`);
      return values;
    };
    const request = encode(MemberReadRequest, { nonce: ZERO_HASH, queries, maxValueBytes: MAX_VALUE_BYTES });
    const plan = {
      endpoints,
      route: ROUTE,
      request,
      parse,
      maxResponseBytes,
      isFinal: () => true,
      witnessCount: group.length - quorum + 1,
    };
    const values = await nodes.callAny(scope, plan);
    for (const [index, entry] of missing.entries()) entry.value = values[index];
  }
}
