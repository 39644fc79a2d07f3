import { Condition } from "../concurrency/condition.js";
import { runDetached, type Scope } from "../concurrency/scope.js";
import { shareCall } from "../concurrency/shared-call.js";
import { hasCode, type TallyrodError } from "../errors.js";
import { MAX_UPLOADED_RECEIPTS } from "../protocol/attestation.js";
import { BoundedMap } from "../protocol/bounded-map.js";
import type { Hex } from "../protocol/bytes.js";
import { describeError } from "../protocol/check.js";
import type { Checkpoint } from "../protocol/log.js";
import { isSameHead, type TreeHead } from "../protocol/merkle.js";
import { MAX_VIEWS } from "../protocol/receipt.js";
import { type AnswerSummary, queryAggregators, queryProvider } from "./confirmation-queries.js";
import { type Context, reportError } from "./context.js";
import { UnconfirmedError } from "./results.js";
import { type KeptReceipt, unlinkView } from "./session.js";

// The times from the oldest unconfirmed operation to the two queries, if no call waits. The last three total less than 1.5 s.
const PROVIDER_DELAY_MS = 400;
const VIEW_QUERY_DELAY_MS = 1150;
const MAX_JITTER_MS = 200;
const VIEW_QUERY_INTERVAL_MS = 100;
/** The delays before each repetition of a query that has reached no honest aggregator. */
const REPEAT_DELAYS_MS = [500, 1000, 2000, 4000];
const MAX_RETRY_DELAY_MS = 2000;
/** The number of receipts at which the client asks the provider without a delay. */
const URGENT_RECEIPT_COUNT = 256;
const MAX_KEPT_RECEIPTS = 1 << 14;
/** 3.75 s of a 30 s epoch: how long the result of a status query is reused. */
const STATUS_REUSE_FRACTION = 1 / 8;

/** A view without a confirmation. It stands for every earlier one that it is proven to extend. */
export interface PendingView {
  log: Hex;
  checkpoint: Checkpoint;
  /** The latest head that is proven to extend `checkpoint`. */
  extension: TreeHead;
  receipts: KeptReceipt[];
  /** An `idle` view has made no request. An `ended` one stays unconfirmed, unless a later view that extends it is confirmed. */
  step: "idle" | "provider" | "aggregators" | "ended" | "confirmed";
  /** The time of the earliest operation under the view. */
  receivedAt: number;
  providerAt: number;
  queryAt: number;
  /** Is called when the steps end, with the error that fails the calls that wait. */
  onEnd: (error?: TallyrodError) => void;
  isAwaited: boolean;
  /** A call under the policy "require" waits for it. */
  isRequired?: boolean;
  /** A later view stands for it. */
  isReplaced?: boolean;
  error?: TallyrodError | undefined;
}

/** Takes each unconfirmed view to the provider, the aggregators and the validators, until one of them decides it. */
export class Confirmer {
  /** Fewer than 2f + 1 aggregators answered the latest view query, and nothing was confirmed since. */
  lacksQuorum = false;
  /** Is notified when the steps of a view end. */
  readonly changes = new Condition();
  #views: PendingView[] = [];
  /** The sizes of the latest confirmed heads, by root. */
  readonly #confirmedSizes = new BoundedMap<Hex, number>(4 * MAX_VIEWS);
  #nextQueryAt = 0;
  #timer: ReturnType<typeof setTimeout> | undefined;
  readonly #reuseStatus: () => Promise<void>;

  constructor(private readonly context: Context) {
    const { network } = context;
    this.#reuseStatus = shareCall(network.checkStatus, network.epochMs * STATUS_REUSE_FRACTION);
    network.scope.signal.addEventListener("abort", () => clearTimeout(this.#timer));
  }

  /** Returns this client's views of the current log that have no confirmation. */
  listViews(): PendingView[] {
    return this.#views.filter(({ log, step }) => log === this.context.network.log.id && step !== "confirmed");
  }

  /** Whether the client can keep the receipts of another unconfirmed response. */
  get hasReceiptCapacity(): boolean {
    return this.listViews().reduce((count, { receipts }) => count + receipts.length, 0) < MAX_KEPT_RECEIPTS;
  }

  /** Reports whether `head` is among the latest that this client has seen confirmed. */
  isConfirmed({ size, root }: TreeHead): boolean {
    return this.#confirmedSizes.get(root) === size;
  }

  /** Starts the steps for a view that extends `prefixes`. If it is awaited, it goes to the aggregators at once, and not to the provider. */
  addView(
    view: Pick<PendingView, "log" | "checkpoint" | "receipts" | "onEnd" | "isAwaited" | "isRequired">,
    prefixes: TreeHead[],
    hasAskedProvider = false,
  ): PendingView {
    const startAt = performance.now() + Math.random() * MAX_JITTER_MS;
    const replaced = this.#extendViews(view.checkpoint, prefixes).filter(({ step }) => step === "ended" || step === "idle");
    for (const earlier of replaced) earlier.isReplaced = true;
    const idle = replaced.filter(({ step }) => step === "idle");
    const receipts = [...replaced, view].flatMap((source) => source.receipts);
    const added: PendingView = {
      ...view,
      receipts,
      extension: view.checkpoint,
      receivedAt: Math.min(performance.now(), ...replaced.map(({ receivedAt }) => receivedAt)),
      step: view.isAwaited || hasAskedProvider ? "provider" : "idle",
      providerAt:
        receipts.length >= URGENT_RECEIPT_COUNT ? 0 : Math.min(startAt + PROVIDER_DELAY_MS, ...idle.map(({ providerAt }) => providerAt)),
      queryAt: view.isAwaited ? 0 : Math.min(startAt + VIEW_QUERY_DELAY_MS, ...idle.map(({ queryAt }) => queryAt)),
    };
    this.#views = [...this.#views.filter((other) => !replaced.includes(other)), added];
    this.#startDueQueries();
    return added;
  }

  /** Records that `head`, which extends `prefixes`, is confirmed. */
  confirmViews(head: TreeHead, prefixes: TreeHead[] = []): void {
    this.lacksQuorum = false;
    this.#confirmedSizes.set(head.root, head.size);
    for (const view of this.#extendViews(head, prefixes)) this.#endView(view, "confirmed");
  }

  /**
   * Asks the provider again for an ended view until it is confirmed, nobody would cosign it, or `scope` ends.
   * To limit the load of an outage, only retries 2, 4, 8 and so on also ask the aggregators, and none asks the validators.
   */
  async retryView(scope: Scope, view: PendingView): Promise<void> {
    const { network, state } = this.context;
    for (let count = 1; view.step !== "confirmed"; count++) {
      const { session } = await scope.wait(state.load());
      if (session.violation || session.log !== view.log || network.isRetired) return;
      await scope.sleep(Math.min(250 * 2 ** count, MAX_RETRY_DELAY_MS));
      if (await scope.wait(queryProvider(network, view.checkpoint))) this.confirmViews(view.checkpoint);
      else if (count > 1 && !(count & (count - 1))) await scope.wait(this.#offerView(view));
      // A later view may have replaced it.
      if (this.isConfirmed(view.checkpoint)) this.#endView(view, "confirmed");
    }
  }

  /** Forgets the ended views under `heads`, whose receipts a covered attestation has offered. */
  releaseViews(heads: TreeHead[]): void {
    this.#views = this.#views.filter(({ step, extension }) => step !== "ended" || !heads.some((head) => isSameHead(head, extension)));
  }

  /** Returns the views that `head` is proven to extend, and records that in them. */
  #extendViews(head: TreeHead, prefixes: TreeHead[]): PendingView[] {
    const isPrefix = (candidate: TreeHead) => [head, ...prefixes].some((prefix) => isSameHead(prefix, candidate));
    const extended = this.listViews().filter(({ checkpoint, extension }) => isPrefix(checkpoint) || isPrefix(extension));
    for (const view of extended) if (head.size > view.extension.size) view.extension = head;
    return extended;
  }

  #startDueQueries(): void {
    clearTimeout(this.#timer);
    if (this.context.network.scope.signal.aborted) return;
    const now = performance.now();
    const mayQuery = now >= this.#nextQueryAt;
    let wakeAt = Infinity;
    for (const view of this.#views.filter(({ step }) => step === "idle" || step === "provider")) {
      if (mayQuery && now >= view.queryAt) {
        view.step = "aggregators";
        this.#nextQueryAt = now + VIEW_QUERY_INTERVAL_MS;
        runDetached(this.#askAggregators(view));
        continue;
      }
      if (view.step === "idle" && now >= view.providerAt) {
        view.step = "provider";
        runDetached(this.#askProvider(view));
      }
      wakeAt = Math.min(wakeAt, Math.max(view.queryAt, this.#nextQueryAt), view.step === "idle" ? view.providerAt : Infinity);
    }
    if (wakeAt < Infinity) this.#timer = setTimeout(() => this.#startDueQueries(), Math.ceil(wakeAt - now));
  }

  async #askProvider(view: PendingView): Promise<void> {
    if (await queryProvider(this.context.network, view.checkpoint)) return this.confirmViews(view.checkpoint);
    view.queryAt = 0;
    this.#startDueQueries();
  }

  async #askAggregators(view: PendingView): Promise<void> {
    const { network, options } = this.context;
    if (view.log !== network.log.id) return this.#endView(view, "ended");
    const { sequence } = network.getCosigners();
    const summary = await this.#offerView(view);
    if (!network.findTrustedConfiguration(sequence) && !summary.hasEvidence) return this.#askAggregators(view);
    if (view.step === "confirmed") return;
    this.lacksQuorum = !summary.hasQuorum;
    if (!summary.hasReceipts) runDetached(this.#repeatQuery(view));
    if (summary.isConflicting || summary.hasEvidence) return this.#endView(view, "ended");

    const statusError = await this.#reuseStatus()
      .catch(network.checkStatus)
      .catch((error: unknown) => error);
    let error: TallyrodError | undefined;
    if (sequence !== network.getCosigners().sequence) return this.#askAggregators(view);
    if (statusError && !summary.isAdopted) {
      error = hasCode(statusError, "invalid")
        ? statusError
        : new UnconfirmedError("unconfirmed", `neither the aggregators nor the validators answer: ${describeError(statusError)}`);
    } else if (network.isUnverified && !options.continueAfterViolation) {
      error = new UnconfirmedError("unverified", "the latest verdict of the log is unverified");
    }
    this.#endView(view, "ended", error);
  }

  /** Gives `view` and its receipts to the aggregators in force, and records what their answers show. */
  async #offerView(view: PendingView): Promise<AnswerSummary> {
    const { network, state } = this.context;
    const cosigners = network.getCosigners();
    // A view inherits the receipts of the ended ones, so every read would otherwise upload those again.
    const offered = view.receipts.filter(({ deliveredSequence }) => deliveredSequence !== cosigners.sequence);
    const summary = await queryAggregators(
      network,
      cosigners,
      view.checkpoint,
      offered.map(({ observation }) => observation),
      view.isRequired,
    );
    if (summary.hasReceipts || summary.isConfirmed) for (const receipt of offered) receipt.deliveredSequence = cosigners.sequence;
    if (summary.isAdopted || summary.isConfirmed) await network.waitForRecentStatus(network.scope);
    if (!network.findTrustedConfiguration(cosigners.sequence)) summary.isConfirmed = summary.isConflicting = false;
    if (summary.hasEvidence) state.setViolation(view.log, "an aggregator holds valid evidence against it");
    if (summary.isConflicting) {
      state.setViolation(
        view.log,
        `more than f aggregators report that its checkpoint of size ${view.checkpoint.size} conflicts with its log`,
      );
      state
        .update(({ session }) => session.log === view.log && unlinkView(session, view.checkpoint))
        .catch((error: unknown) => reportError(this.context, error));
    }
    if (summary.isConfirmed) this.confirmViews(view.checkpoint);
    return summary;
  }

  /** Keeps a short overload or loss of signal from delaying a conviction until the attestation. No call waits for it. */
  async #repeatQuery(view: PendingView): Promise<void> {
    const { network } = this.context;
    for (const delayMs of REPEAT_DELAYS_MS) {
      await network.scope.sleep(delayMs);
      if (view.step === "confirmed" || view.isReplaced || view.log !== network.log.id) return;
      const summary = await this.#offerView(view);
      if (summary.hasReceipts || summary.isConfirmed) return this.#removeUnusedReceipts();
    }
  }

  #endView(view: PendingView, step: "ended" | "confirmed", error?: TallyrodError): void {
    if (view.step === "confirmed") return;
    Object.assign(view, { step, error });
    view.onEnd(error);
    this.#removeUnusedReceipts();
    this.changes.notifyAll();
  }

  /** Deletes the receipts of confirmed views, and the oldest of those that are delivered. */
  #removeUnusedReceipts(): void {
    const ended = this.#views.filter(({ step }) => step === "ended");
    const removed = this.#views.filter(({ step }) => step === "confirmed").flatMap(({ receipts }) => receipts);
    const delivered = ended.flatMap(({ receipts }) => receipts.filter(({ deliveredSequence }) => deliveredSequence !== undefined));
    const evicted = new Set(delivered.slice(0, -MAX_UPLOADED_RECEIPTS));
    for (const view of ended) view.receipts = view.receipts.filter((receipt) => !evicted.has(receipt));
    removed.push(...evicted);
    this.#views = this.#views.filter(({ step, receipts }) => step !== "confirmed" && (step !== "ended" || receipts.length > 0));
    // After a failure, the receipts are deleted with their attestation.
    if (removed.length > 0)
      runDetached(this.context.state.update((_, changes) => removed.forEach(({ storeKey }) => changes.set(storeKey, undefined))));
  }
}
