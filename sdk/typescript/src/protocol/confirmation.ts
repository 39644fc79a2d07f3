import { EpochResponse, MAX_UPLOADED_RECEIPTS, ViewStatus } from "./attestation.js";
import type { Hex } from "./bytes.js";
import { check, getElement } from "./check.js";
import { bool, bytes, type Codec, encode, hash, type Infer, list, merge, optional, signature, struct, uint } from "./codec.js";
import { type Endpoint, getQuorum, type LogConfiguration, MAX_GROUP_SIZE } from "./configuration.js";
import { Evidence } from "./evidence.js";
import { ForceClaims, ForceRequest, type ForceResponse } from "./forced.js";
import { buildStatement, hashBytes, hashHex, Prefix } from "./hash.js";
import { Checkpoint, type Log } from "./log.js";
import { type MemberReadRequest, type MemberReadResponse, RecordClaim } from "./member-read.js";
import {
  appendRange,
  BatchPath,
  computeBatchRoot,
  computeHead,
  Frontier,
  isSameHead,
  MAX_TREE_HEIGHT,
  MAX_TREE_SIZE,
  TreeHead,
} from "./merkle.js";
import { verifySignature } from "./signature.js";
import { Key } from "./write.js";

/** How long a node may hold a response while it waits for cosignatures. */
export const MAX_CONFIRMATION_HOLD_MS = 250;

const MIN_READ_SIZE_FLAG = 16;

/** A member's index and, after an overdue forced deletion, the least size of a view whose reads its cosignature confirms. */
const Cosigner: Codec<{ member: number; minReadSize?: number }> = {
  write(writer, { member, minReadSize }) {
    uint.write(writer, minReadSize ? member + MIN_READ_SIZE_FLAG : member);
    if (minReadSize) uint.write(writer, minReadSize);
  },
  read(reader) {
    const member = uint.read(reader);
    if (Math.floor(member / MIN_READ_SIZE_FLAG) !== 1) return { member };
    const minReadSize = uint.read(reader);
    check(minReadSize > 0, "cosignature has the flag of a minimum read size, but that size is 0");
    return { member: member - MIN_READ_SIZE_FLAG, minReadSize };
  },
};

/** Cosignatures, ascending by size, on heads that extend one view. `hashes` are the compact ranges from each size to the next. */
export const Confirmation = struct({
  configurationSequence: uint,
  cosignatures: list(merge(Cosigner, struct({ size: uint, signature })), MAX_GROUP_SIZE),
  hashes: list(hash, MAX_GROUP_SIZE * 2 * MAX_TREE_HEIGHT),
});
export type Confirmation = Infer<typeof Confirmation>;

/** Returns the least size of a view whose reads the cosignatures confirm. It is the largest claim, because only one cosigner may have held a deletion. */
export function getMinReadSize({ cosignatures }: Pick<Confirmation, "cosignatures">): number {
  return Math.max(0, ...cosignatures.map(({ minReadSize = 0 }) => minReadSize));
}

/** A confirmation with the frontier of its view. */
export const DetachedConfirmation = struct({ view: Frontier, confirmation: Confirmation });
export type DetachedConfirmation = Infer<typeof DetachedConfirmation>;

/** Returns the layout of `receipt` on a confirmed route. */
export function withConfirmation<T>(receipt: Codec<T>): Codec<T & { confirmation: Confirmation | undefined }> {
  return merge(receipt, struct({ confirmation: optional(Confirmation) }));
}

const EncodedReceipts = list(bytes(64 << 10), MAX_UPLOADED_RECEIPTS);

/** Gives the aggregators a view for which the provider has sent no confirmation, and encoded observations under it. */
export const ViewReport = struct({ log: hash, view: Checkpoint, receipts: EncodedReceipts, needsForwarding: bool, omitsEvidence: bool });

/** A member's statement that it has synced the view of a report, and compared each receipt with its log. */
export const ReportAcknowledgment = struct({
  member: uint,
  status: ViewStatus,
  keepsReceipts: bool,
  signature,
  confirmation: optional(DetachedConfirmation),
});
export type ReportAcknowledgment = Infer<typeof ReportAcknowledgment>;

/** The acknowledgments of the member that received a report and of its peers, and that member's evidence. */
export const ReportAnswer = struct({ acknowledgments: list(ReportAcknowledgment, MAX_GROUP_SIZE), evidence: optional(Evidence) });

/** The response of `/v1/relay/violation`. Each member signs that it knows of evidence against the log, and that its log contains the view. */
export const ViolationNotices = list(struct({ member: uint, signature }), MAX_GROUP_SIZE);

/** The response of `/v1/relay/boundary`. `path` leads from the client's nonce to the root that each member signs. */
export const RelayedBoundaries = struct({
  path: BatchPath,
  boundaries: list(struct({ member: uint, boundary: EpochResponse, signature }), MAX_GROUP_SIZE),
});

/** Group 0 of one configuration of a log. Each method throws unless its members signed the message. */
export class Cosigners {
  readonly sequence: number;
  readonly group: Endpoint[];
  /** 2f + 1. */
  readonly quorum: number;

  constructor(
    private readonly ledger: Hex,
    readonly log: Log,
    configuration: LogConfiguration,
  ) {
    this.sequence = configuration.sequence;
    this.group = configuration.aggregatorGroups[0] ?? [];
    this.quorum = getQuorum(this.group);
  }

  /** Returns the members that cosigned an extension of `view`, and updates `log.minReadSize`. */
  async verifyConfirmation(view: Frontier, { configurationSequence, cosignatures, hashes }: Confirmation): Promise<Set<number>> {
    const frontier = { size: view.size, hashes: [...view.hashes] };
    const unusedHashes = hashes.values();
    const cosigned = cosignatures.map(({ member, size, signature, minReadSize }) => {
      this.#checkSequence(configurationSequence);
      check(size >= Math.max(frontier.size, 1) && size <= MAX_TREE_SIZE, `cosigned size ${size} does not follow size ${frontier.size}`);
      appendRange(frontier, size, unusedHashes);
      return { member, signature, parts: [encode(TreeHead, computeHead(frontier)), ...(minReadSize ? [encode(uint, minReadSize)] : [])] };
    });
    check(unusedHashes.next().done, "confirmation has surplus hashes");
    await Promise.all(cosigned.map(({ member, signature, parts }) => this.#verifyStatement(member, signature, "cosignature", ...parts)));
    // The bound keeps a faulty member from excluding later views.
    this.log.minReadSize = Math.max(this.log.minReadSize, Math.min(getMinReadSize({ cosignatures }), view.size + 1));
    return new Set(cosigned.map(({ member }) => member));
  }

  /** Is {@link verifyConfirmation} for the head of a view. */
  async verifyDetachedConfirmation(head: TreeHead, { view, confirmation }: DetachedConfirmation): Promise<Set<number>> {
    check(isSameHead(computeHead(view), head), `confirmation is not of the view of size ${head.size}`);
    return this.verifyConfirmation(view, confirmation);
  }

  /** Checks the signature of an acknowledgment. That of a matched view does not cover the receipts. */
  async verifyReportAcknowledgment(view: TreeHead, receipts: Uint8Array[], acknowledgment: ReportAcknowledgment): Promise<void> {
    const { member, status, keepsReceipts, signature } = acknowledgment;
    const parts = [encode(TreeHead, view), encode(ViewStatus, status)];
    if (status === "matched") return this.#verifyStatement(member, signature, "view-answer", ...parts);
    const receiptsHash = hashBytes(encode(EncodedReceipts, receipts));
    return this.#verifyStatement(member, signature, "report-answer", ...parts, receiptsHash, encode(bool, keepsReceipts));
  }

  /** Returns the signers of `notices`, which must be a quorum. */
  async verifyViolationNotices(view: TreeHead, notices: Infer<typeof ViolationNotices>): Promise<Set<number>> {
    const members = new Set(notices.map(({ member }) => member));
    check(members.size >= this.quorum, `violation notices are not from ${this.quorum} distinct members`);
    await Promise.all(
      notices.map(({ member, signature }) => this.#verifyStatement(member, signature, "violation", encode(TreeHead, view))),
    );
    return members;
  }

  /** Checks that `member` has signed the claims of the response for the request. */
  async verifyMemberRead(
    { nonce, queries }: MemberReadRequest,
    member: number,
    { claims, signature, records }: MemberReadResponse,
  ): Promise<void> {
    check(
      claims.length === queries.length && records.length === queries.length,
      `member ${member} has not answered ${queries.length} keys`,
    );
    const parts = queries.flatMap(({ key }, index) => [encode(Key, key), encode(RecordClaim, getElement(claims, index))]);
    await this.#verifyStatement(member, signature, "member-read", nonce, ...parts);
  }

  /** Checks that `member` has signed `response` for `request`. */
  verifyForceResponse(request: ForceRequest, member: number, response: ForceResponse): Promise<void> {
    return this.#verifyStatement(member, response.signature, "force", encode(ForceRequest, request), encode(ForceClaims, response));
  }

  /** Returns the answers of a quorum of distinct members to the query with `nonce`. */
  async verifyBoundaries(nonce: Hex, { path, boundaries }: Infer<typeof RelayedBoundaries>): Promise<EpochResponse[]> {
    const memberCount = new Set(boundaries.map(({ member }) => member)).size;
    check(memberCount === boundaries.length && memberCount >= this.quorum, `boundaries are not from ${this.quorum} distinct members`);
    const nonceRoot = computeBatchRoot(path, hashHex(Prefix.batchLeaf, nonce));
    return Promise.all(
      boundaries.map(async ({ member, boundary, signature }) => {
        await this.#verifyStatement(member, signature, "boundary", nonceRoot, encode(EpochResponse, boundary));
        return boundary;
      }),
    );
  }

  #checkSequence(sequence: number): void {
    check(sequence === this.sequence, `configuration sequence is ${sequence}; expected ${this.sequence}`);
  }

  async #verifyStatement(member: number, signature: Hex, purpose: string, ...parts: (Uint8Array | Hex)[]): Promise<void> {
    const statement = buildStatement(purpose, this.ledger, this.log.id, encode(uint, this.sequence), ...parts);
    const publicKey = this.group[member]?.publicKey;
    check(publicKey && (await verifySignature(publicKey, statement, signature)), `${purpose} of member ${member} has an invalid signature`);
  }
}
