import { EpochResponse, MAX_UPLOADED_RECEIPTS, ViewStatus } from "./attestation.js";
import type { Hex } from "./bytes.js";
import { check, getElement } from "./check.js";
import { bool, type Codec, encode, hash, type Infer, list, merge, optional, signature, struct, uint } from "./codec.js";
import { type Endpoint, getQuorum, type LogConfiguration, MAX_GROUP_SIZE } from "./configuration.js";
import { Evidence } from "./evidence.js";
import { buildStatement, hashHex, Prefix } from "./hash.js";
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
import { Observation } from "./observation.js";
import { verifySignature } from "./signature.js";
import { Key } from "./write.js";

/** How long a node may hold a response while it waits for cosignatures. */
export const MAX_CONFIRMATION_HOLD_MS = 250;

/** Cosignatures, ascending by size, on heads that extend one view. `hashes` are the compact ranges from each size to the next. */
export const Confirmation = struct({
  configurationSequence: uint,
  cosignatures: list(struct({ member: uint, size: uint, signature }), MAX_GROUP_SIZE),
  hashes: list(hash, MAX_GROUP_SIZE * 2 * MAX_TREE_HEIGHT),
});
export type Confirmation = Infer<typeof Confirmation>;

/** A confirmation with the frontier of its view. */
export const DetachedConfirmation = struct({ view: Frontier, confirmation: Confirmation });
export type DetachedConfirmation = Infer<typeof DetachedConfirmation>;

/** Returns the layout of `receipt` on a confirmed route. */
export function withConfirmation<T>(receipt: Codec<T>): Codec<T & { confirmation: Confirmation | undefined }> {
  return merge(receipt, struct({ confirmation: optional(Confirmation) }));
}

/** Gives an aggregator a view for which the provider has sent no confirmation. */
export const ViewQuery = struct({
  log: hash,
  view: Checkpoint,
  observations: list(Observation, MAX_UPLOADED_RECEIPTS),
  omitsEvidence: bool,
});

/** An aggregator's statement that it has adopted a view. The signature covers the view and the first two fields. */
export const ViewAnswer = struct({
  configurationSequence: uint,
  status: ViewStatus,
  signature,
  confirmation: optional(DetachedConfirmation),
  evidence: optional(Evidence),
  isStatusNormal: bool,
});
export type ViewAnswer = Infer<typeof ViewAnswer>;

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

  /** Returns the members that cosigned an extension of `view`. */
  async verifyConfirmation(view: Frontier, { configurationSequence, cosignatures, hashes }: Confirmation): Promise<Set<number>> {
    const frontier = { size: view.size, hashes: [...view.hashes] };
    const unusedHashes = hashes.values();
    const cosigned = cosignatures.map(({ member, size, signature }) => {
      this.#checkSequence(configurationSequence);
      check(size >= Math.max(frontier.size, 1) && size <= MAX_TREE_SIZE, `cosigned size ${size} does not follow size ${frontier.size}`);
      appendRange(frontier, size, unusedHashes);
      return { member, signature, head: encode(TreeHead, computeHead(frontier)) };
    });
    check(unusedHashes.next().done, "confirmation has surplus hashes");
    await Promise.all(cosigned.map(({ member, signature, head }) => this.#verifyStatement(member, signature, "cosignature", head)));
    return new Set(cosigned.map(({ member }) => member));
  }

  /** Is {@link verifyConfirmation} for the head of a view. */
  async verifyDetachedConfirmation(head: TreeHead, { view, confirmation }: DetachedConfirmation): Promise<Set<number>> {
    check(isSameHead(computeHead(view), head), `confirmation is not of the view of size ${head.size}`);
    return this.verifyConfirmation(view, confirmation);
  }

  /** Checks the signed part of the answer of `member`. */
  async verifyViewAnswer(view: TreeHead, member: number, { configurationSequence, status, signature }: ViewAnswer): Promise<void> {
    this.#checkSequence(configurationSequence);
    await this.#verifyStatement(member, signature, "view-answer", encode(TreeHead, view), encode(ViewStatus, status));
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
