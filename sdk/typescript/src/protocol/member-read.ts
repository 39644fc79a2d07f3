import { ZERO_HASH } from "./bytes.js";
import { check, getElement, isFulfilled } from "./check.js";
import { conditional, enumeration, hash, type Infer, list, optional, signature, struct, uint } from "./codec.js";
import { hashValue } from "./hash.js";
import { type Log, OptionalEndorsement } from "./log.js";
import { isSameHead, TreeHead } from "./merkle.js";
import { KeyQuery, MAX_REQUEST_KEYS } from "./receipt.js";
import { hashWrite, Value, Write } from "./write.js";

/** Reads keys from a member of group 0, without the provider. The member omits the values beyond `maxValueBytes`. */
export const MemberReadRequest = struct({ nonce: hash, queries: list(KeyQuery, MAX_REQUEST_KEYS), maxValueBytes: uint });
export type MemberReadRequest = Infer<typeof MemberReadRequest>;

const isCurrent = ({ kind }: Record<string, unknown>) => kind === "current";

/** What a member signs about one key. `anchor` ends with the record's entry, and is zero if the member knows that to be confirmed. */
export const RecordClaim = struct({
  kind: enumeration(["current", "unavailable", "deletion_pending"]),
  recordHash: conditional(isCurrent, hash, ZERO_HASH),
  anchor: conditional(isCurrent, TreeHead, { size: 0, root: ZERO_HASH }),
});
type RecordClaim = Infer<typeof RecordClaim>;

/** One claim and one unsigned record for each key. */
export const MemberReadResponse = struct({
  claims: list(RecordClaim, MAX_REQUEST_KEYS),
  signature,
  records: list(struct({ record: optional(Write), endorsement: OptionalEndorsement, value: Value }), MAX_REQUEST_KEYS),
});
export type MemberReadResponse = Infer<typeof MemberReadResponse>;

/** Returns `quorum` or more of the verified `responses` of distinct members that have the same records, each on one branch. */
export function findReadQuorum<T extends { claims: RecordClaim[] }>(responses: T[], quorum: number): T[] | undefined {
  const listAgreeing = (candidate: T) => responses.filter((other) => hasSameRecords(other, candidate));
  const hasCommonAnchor = (agreeing: T[], index: number) => {
    const anchors = agreeing.map(({ claims }) => getElement(claims, index).anchor);
    return anchors.some((anchor) => anchors.filter((other) => other.size === 0 || isSameHead(other, anchor)).length >= quorum);
  };
  return responses.map(listAgreeing).find((agreeing) => agreeing[0]?.claims.every((_, index) => hasCommonAnchor(agreeing, index)));
}

/**
 * Is {@link findReadQuorum} for each member's responses to several rounds of one read, oldest first. Members need not have
 * a record at the same time: it misses no confirmed write if each of them had it at some time during the read.
 */
export function findQuorumAcrossRounds<T extends { claims: RecordClaim[] }>(responsesByMember: T[][], quorum: number): T[] | undefined {
  for (const candidate of responsesByMember.flat()) {
    const agreeing = responsesByMember.flatMap((responses) => responses.findLast((other) => hasSameRecords(other, candidate)) ?? []);
    const found = findReadQuorum(agreeing, quorum);
    if (found) return found;
  }
  return undefined;
}

/** Reports whether two responses vouch for the same records. */
function hasSameRecords(first: { claims: RecordClaim[] }, second: { claims: RecordClaim[] }): boolean {
  return first.claims.every(
    (claim, index) => isCurrent(claim) && second.claims[index]?.kind === "current" && claim.recordHash === second.claims[index].recordHash,
  );
}

/** Returns the record at `index` of a result of {@link findReadQuorum}, and its value if a member has sent that. */
export async function findAgreedRecord(
  log: Log,
  quorum: MemberReadResponse[],
  index: number,
  key: string,
): Promise<{ record?: Write; value?: Uint8Array | undefined }> {
  const { recordHash } = getElement(getElement(quorum, 0).claims, index);
  const sent = quorum.map(({ records }) => getElement(records, index));
  for (const { record, endorsement } of sent) {
    if (record?.key !== key || hashWrite(record) !== recordHash || !(await isFulfilled(log.verifyRecord(record, endorsement)))) continue;
    for (const { value } of sent) if ((await hashValue(value)) === record.valueHash) return { record, value };
    return { record };
  }
  check(recordHash === ZERO_HASH, `no member has sent a valid record of key ${JSON.stringify(key)}`);
  return {};
}
