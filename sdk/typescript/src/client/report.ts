import { isFulfilled } from "../protocol/check.js";
import { decode, encode } from "../protocol/codec.js";
import { type Cosigners, ReportAnswer, ViewReport } from "../protocol/confirmation.js";
import { verifyEvidence } from "../protocol/evidence.js";
import type { Checkpoint } from "../protocol/log.js";
import { Observation } from "../protocol/observation.js";
import type { KeptReceipt } from "./session.js";

/** One view with at most 64 receipts, and what the members of one configuration have answered to it. */
export class Report {
  /** The members whose valid acknowledgment has each property. `cosigning` have cosigned an extension of the view. */
  readonly signed = new Set<number>();
  readonly unmatched = new Set<number>();
  readonly conflicting = new Set<number>();
  readonly keeping = new Set<number>();
  readonly cosigning = new Set<number>();
  /** `answered` have returned an answer themselves. `awaited` also has the late ones, and `finished` also those that failed. */
  readonly answered = new Set<number>();
  readonly awaited = new Set<number>();
  readonly finished = new Set<number>();
  /** The members that were asked since all last were. */
  readonly round = new Set<number>();
  /** The members that were late, or failed without a status, as a full one does. */
  readonly overloaded = new Set<number>();
  /** Ends the requests, and so their dials, once no answer could add anything. */
  readonly settled = new AbortController();
  hasEvidence = false;
  /** Ends the repeats. Answers in flight still count as confirmations and as evidence. */
  isDropped = false;
  /** When the view was due. Only its first report has that time. */
  dueAt = Infinity;
  /** When the report leaves at the latest, whatever the provider does with its query for violation notices. */
  relayUntil = 0;

  /** `isAwaited` says that a call waits for the view, and `isRequired` that one has the policy "require". */
  constructor(
    readonly cosigners: Cosigners,
    readonly view: Checkpoint,
    readonly receipts: KeptReceipt[],
    readonly isAwaited = false,
    readonly isRequired = false,
  ) {}

  /** Reports whether `members` has f + 1. */
  hasHonestMember(members: Set<number>): boolean {
    return members.size > this.cosigners.group.length - this.cosigners.quorum;
  }

  get isConfirmed(): boolean {
    return this.cosigning.size >= this.cosigners.quorum;
  }

  get hasQuorum(): boolean {
    return this.signed.size >= this.cosigners.quorum;
  }

  /**
   * Whether the audit has all that it needs. Any 2f + 1 members include an honest one that holds each confirmed write, and two
   * such sets share one. Fewer must keep the receipts, and count only if no faulty member can have held back the forwarding.
   */
  get isDelivered(): boolean {
    return (
      this.isConfirmed ||
      this.hasQuorum ||
      (this.hasHonestMember(this.keeping) && (this.hasHonestMember(this.answered) || this.#hasAskedAll))
    );
  }

  /** Whether the log of an honest member lacked the view, and 2f + 1 have it now. */
  get isViewLacked(): boolean {
    return this.hasHonestMember(this.unmatched) && this.hasQuorum;
  }

  /** Whether calls need wait for no further member. One member alone could withhold a confirmation, but evidence ends the cosigning. */
  get isDecided(): boolean {
    return (
      this.isConfirmed ||
      this.hasEvidence ||
      this.isViewLacked ||
      this.#hasAskedAll ||
      [this.conflicting, this.awaited].some((set) => this.hasHonestMember(set))
    );
  }

  /** Whether the report goes to another member. Members that cannot reach each other return only their own cosignatures. */
  get isOpen(): boolean {
    const { group, quorum } = this.cosigners;
    const possibleCount = group.filter((_, member) => this.cosigning.has(member) || !this.finished.has(member)).length;
    const mayBeConfirmed = this.isRequired && !this.hasEvidence && this.cosigning.size > 0 && possibleCount >= quorum;
    return !this.isDropped && !this.isConfirmed && (!this.isDelivered || (this.isAwaited && !this.isDecided) || mayBeConfirmed);
  }

  get #hasAskedAll(): boolean {
    return this.finished.size === this.cosigners.group.length;
  }

  encodeRequest(needsForwarding: boolean, omitsEvidence = false): Uint8Array<ArrayBuffer> {
    const { cosigners, view } = this;
    return encode(ViewReport, { log: cosigners.log.id, view, receipts: this.#encodeReceipts(), needsForwarding, omitsEvidence });
  }

  /** Records the response of `sender`. Invalid acknowledgments, cosignatures and evidence count as absent. */
  async addAnswer(sender: number, response: Uint8Array): Promise<void> {
    const { cosigners, view } = this;
    const { acknowledgments, evidence } = decode(ReportAnswer, response);
    const receipts = this.#encodeReceipts();
    const verify = async (acknowledgment: (typeof acknowledgments)[number]) => {
      if (!(await isFulfilled(cosigners.verifyReportAcknowledgment(view, receipts, acknowledgment)))) return [];
      const { confirmation } = acknowledgment;
      const cosigning = confirmation ? await cosigners.verifyDetachedConfirmation(view, confirmation).catch(() => []) : [];
      return [{ ...acknowledgment, cosigning }];
    };
    const valid = (await Promise.all(acknowledgments.map(verify))).flat();
    if (evidence && (await isFulfilled(verifyEvidence(cosigners.log, evidence)))) this.hasEvidence = true;
    for (const { member, status, keepsReceipts, cosigning } of valid) {
      this.signed.add(member);
      if (status !== "matched") this.unmatched.add(member);
      if (status === "conflicting") this.conflicting.add(member);
      if (status === "matched" || keepsReceipts) this.keeping.add(member);
      for (const cosigner of cosigning) this.cosigning.add(cosigner);
      this.answered.add(sender);
      this.awaited.add(sender);
    }
  }

  /** Records the violation notices of `members`, which count as their acknowledgments of a matched view. */
  addNotices(members: Set<number>): void {
    for (const member of members) [this.signed, this.keeping].forEach((set) => set.add(member));
    this.hasEvidence = true;
  }

  #encodeReceipts(): Uint8Array[] {
    return this.receipts.map(({ observation }) => encode(Observation, observation));
  }
}
