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
/** Every member that is asked sends this much. Further values come from one. */
const SHARED_VALUE_BYTES = 8192;
/** While the records change, a read makes overlapping rounds, until the members' answers cover a common time. */
const SAMPLE_INTERVAL_MS = 15;
const SAMPLE_COUNT = 24;
/** A value that has to be fetched afterwards would be replaced by then. */
const SAMPLED_VALUE_BYTES = 64 << 10;

interface AgreedRead {
  item: Item;
  record: Write | undefined;
}

/** Makes one attempt to read from the members of `configuration`. The read has no receipt of the provider, so it is in no attestation. */
export async function readFromMembers(network: Network, parent: Scope, configuration: LogConfiguration, keys: KeyQuery[]): Promise<Item[]> {
  return (await readAgreed(network, parent, configuration, keys)).map(({ item }) => item);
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
    const call = { endpoints: nodes.orderEndpoints(group), route: ROUTE, request: encode(MemberReadRequest, request), parse };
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

async function readAgreed(network: Network, parent: Scope, configuration: LogConfiguration, keys: KeyQuery[]): Promise<AgreedRead[]> {
  const { log, nodes } = network;
  const cosigners = new Cosigners(network.genesis.id, log, configuration);
  const queries = clearAmbiguousVersions(log, keys);
  const endpoints = nodes.orderEndpoints(cosigners.group);
  network.prefetchStatus();
  const agreeing = await collectQuorum(network, parent, cosigners, queries);
  await network.waitForRecentStatus(parent);
  const isInForce = log.id === network.log.id && !network.isRetired && network.findTrustedConfiguration(configuration.sequence);
  check(isInForce, "the log is retired, or its aggregators have been replaced");

  const fetchValue = async ({ key, valueHash }: Write) => {
    const parseValue = async (encoded: Uint8Array) => {
      const { value } = getElement(decode(MemberReadResponse, encoded).records, 0);
      check((await hashValue(value)) === valueHash, `the aggregator lacks the value of key ${JSON.stringify(key)}`);
      return value;
    };
    const single = encode(MemberReadRequest, { nonce: ZERO_HASH, queries: [{ key, knownVersion: 0 }], maxValueBytes: MAX_VALUE_BYTES });
    const plan = {
      endpoints,
      route: ROUTE,
      request: single,
      parse: parseValue,
      isFinal: () => true,
      witnessCount: endpoints.length - cosigners.quorum + 1,
    };
    return getElement(await nodes.callMany(parent, plan), 0);
  };
  const needsPolicies = agreeing.some(({ records }) => records.some(({ record, endorsement }) => log.needsPolicies(record, endorsement)));
  if (needsPolicies && !keys[0]?.key.startsWith("\0")) {
    const readPage = async (page: KeyQuery[]) => (await readAgreed(network, parent, configuration, page)).map(({ record }) => record);
    await isFulfilled(learnPolicies(log, readPage));
  }
  const items: AgreedRead[] = [];
  let valueByteCount = 0;
  for (const [index, query] of queries.entries()) {
    const { record, value: sentValue } = await findAgreedRecord(log, agreeing, index, query.key);
    const value = record && needsValue(query, record) ? (sentValue ?? (await fetchValue(record))) : undefined;
    valueByteCount += value?.length ?? 0;
    if (valueByteCount > MAX_VALUE_BYTES) throw new StatusError(TOO_LARGE_STATUS, ROUTE, `the values exceed ${MAX_VALUE_BYTES} bytes`);
    items.push({
      item: { ...buildItem(query, record, value, { size: 0, root: ZERO_HASH }), confirmed: true, fromAggregators: true },
      record,
    });
  }
  return items;
}
