import { runDetached, type Scope } from "../concurrency/scope.js";
import { TallyrodError } from "../errors.js";
import { generateRandomHex, ZERO_HASH } from "../protocol/bytes.js";
import { check, getElement, isFulfilled } from "../protocol/check.js";
import { decode, encode } from "../protocol/codec.js";
import type { Endpoint, LogConfiguration } from "../protocol/configuration.js";
import { Cosigners } from "../protocol/confirmation.js";
import { hashValue } from "../protocol/hash.js";
import { findAgreedRecord, findReadQuorum, MemberReadRequest, MemberReadResponse } from "../protocol/member-read.js";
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

interface AgreedRead {
  item: Item;
  record: Write | undefined;
}

/** Makes one attempt to read from the members of `configuration`. The read has no receipt of the provider, so it is in no attestation. */
export async function readFromMembers(network: Network, parent: Scope, configuration: LogConfiguration, keys: KeyQuery[]): Promise<Item[]> {
  return (await readAgreed(network, parent, configuration, keys)).map(({ item }) => item);
}

async function readAgreed(network: Network, parent: Scope, configuration: LogConfiguration, keys: KeyQuery[]): Promise<AgreedRead[]> {
  const { log, nodes } = network;
  const cosigners = new Cosigners(network.genesis.id, log, configuration);
  const { group, quorum } = cosigners;
  const queries = clearAmbiguousVersions(log, keys);
  const request = { nonce: generateRandomHex(32), queries, maxValueBytes: SHARED_VALUE_BYTES };
  const endpoints = nodes.orderEndpoints(group);
  const received: MemberReadResponse[] = [];
  const findPending = () =>
    queries.find((_, index) => received.filter(({ claims }) => claims[index]?.kind === "deletion_pending").length > group.length - quorum);
  const parse = async (encoded: Uint8Array, member: Endpoint) => {
    const response = decode(MemberReadResponse, encoded);
    await cosigners.verifyMemberRead(request, group.indexOf(member), response);
    received.push(response);
    return response;
  };
  const call = { endpoints, route: ROUTE, request: encode(MemberReadRequest, request), parse, neededCount: quorum, isFinal: () => true };
  network.prefetchStatus();
  const responses = await parent
    .run((scope) => nodes.callMany(scope, { ...call, isComplete: (all) => Boolean(findReadQuorum(all, quorum) ?? findPending()) }), {
      timeoutMs: nodes.roundTrip.extendTimeout(TIMEOUT_MS),
    })
    .catch((error: unknown) => {
      runDetached(network.checkStatusAfterFailure());
      if (!findPending()) throw error;
      return [];
    });
  const pending = findPending();
  if (pending) throw new DeletionPendingError(pending.key);
  const agreeing = findReadQuorum(responses, quorum);
  if (!agreeing) throw new TallyrodError("unavailable", `fewer than ${quorum} aggregators have the same record on one branch`);
  await network.waitForRecentStatus(parent);
  const isInForce = log.id === network.log.id && !network.isRetired && network.findTrustedConfiguration(configuration.sequence);
  check(isInForce, "the log is retired, or its aggregators have been replaced");

  const fetchValue = async ({ key, valueHash }: Write) => {
    const parseValue = async (encoded: Uint8Array) => {
      const { value } = getElement(decode(MemberReadResponse, encoded).records, 0);
      check((await hashValue(value)) === valueHash, `the aggregator lacks the value of key ${JSON.stringify(key)}`);
      return value;
    };
    const single = encode(MemberReadRequest, { ...request, queries: [{ key, knownVersion: 0 }], maxValueBytes: MAX_VALUE_BYTES });
    const plan = {
      endpoints,
      route: ROUTE,
      request: single,
      parse: parseValue,
      isFinal: () => true,
      witnessCount: endpoints.length - quorum + 1,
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
