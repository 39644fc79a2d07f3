import { Condition } from "../concurrency/condition.js";
import { runDetached, type Scope } from "../concurrency/scope.js";
import { shareCall } from "../concurrency/shared-call.js";
import { hasCode, type TallyrodError } from "../errors.js";
import { MAX_UPLOADED_RECEIPTS } from "../protocol/attestation.js";
import { BoundedMap } from "../protocol/bounded-map.js";
import type { Hex } from "../protocol/bytes.js";
import { describeError, getElement, isFulfilled, splitIntoChunks } from "../protocol/check.js";
import { decode, encode } from "../protocol/codec.js";
import { DetachedConfirmation } from "../protocol/confirmation.js";
import type { Checkpoint } from "../protocol/log.js";
import { computeHead, isSameHead, TreeHead } from "../protocol/merkle.js";
import { MAX_VIEWS } from "../protocol/receipt.js";
import { type Context, reportError } from "./context.js";
import type { Network } from "./network.js";
import { PAUSE_PROBE_INTERVAL_MS } from "./read-pause.js";
import { Report } from "./report.js";
import { Reporter } from "./reporter.js";
import { UnconfirmedError } from "./results.js";
import { type KeptReceipt, unlinkView } from "./session.js";

// The times from the oldest unconfirmed operation to the provider's query and to the report, if no call waits. The last two total less than 1.5 s.
const PROVIDER_DELAY_MS = 400;
const REPORT_DELAY_MS = 1150;
const MAX_JITTER_MS = 200;
const PROVIDER_TIMEOUT_MS = 1500;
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
  reportAt: number;
  /** Is called when the steps end, with the error that fails the calls that wait. */
  onEnd: (error?: TallyrodError) => void;
  isAwaited: boolean;
  /** A call under the policy "require" waits for it. */
  isRequired?: boolean;
  /** A call under another policy has received it, or a view that it stands for. */
  isExposed?: boolean;
  /** The latest ones. Together they have the receipts that no earlier one has delivered. */
  reports?: Report[];
  error?: TallyrodError | undefined;
}

/** Reports whether the provider returns a valid confirmation of `head`. */
async function queryProvider(network: Network, head: TreeHead): Promise<boolean> {
  try {
    const response = await network.callRelay(network.scope, "/v1/confirmation", encode(TreeHead, head), PROVIDER_TIMEOUT_MS);
    const { view, confirmation } = decode(DetachedConfirmation, response);
    await network.waitForRecentStatus(network.scope);
    await network.resolveConfiguration(network.scope, confirmation.configurationSequence);
    return isSameHead(computeHead(view), head) && (await network.isConfirmed(view, confirmation));
  } catch {
    return false;
  }
}

function dropReports(view: PendingView): void {
  for (const report of view.reports ?? []) report.isDropped = true;
  view.reports = [];
}

/** Returns the time by which `view` is reported even if no call waits for it. */
const getRelayDeadline = ({ receivedAt }: PendingView) => receivedAt + REPORT_DELAY_MS + MAX_JITTER_MS;

/** Reports whether an honest member has answered that its log has the view, and none that it lacks it. */
export const isViewMatched = ({ reports }: PendingView) =>
  reports?.every((report) => report.isConfirmed || (report.hasHonestMember(report.signed) && report.unmatched.size === 0));

/** Reports whether a report of the view still goes to a member. */
export const hasOpenReport = ({ reports }: PendingView) => reports?.some(({ isOpen }) => isOpen);

/** Takes each unconfirmed view to the provider, the aggregators and the validators, until one of them decides it. */
export class Confirmer {
  /** Fewer than 2f + 1 aggregators signed the latest report, and nothing was confirmed since. */
  lacksQuorum = false;
  /** Is notified when the steps of a view end. */
  readonly changes = new Condition();
  readonly reporter: Reporter;
  #views: PendingView[] = [];
  /** The sizes of the latest confirmed heads, by root. */
  readonly #confirmedSizes = new BoundedMap<Hex, number>(4 * MAX_VIEWS);
  #timer: ReturnType<typeof setTimeout> | undefined;
  readonly #reuseStatus: () => Promise<void>;

  constructor(private readonly context: Context) {
    const { network } = context;
    this.#reuseStatus = shareCall(network.checkStatus, network.epochMs * STATUS_REUSE_FRACTION);
    this.reporter = new Reporter(network, {
      onAttemptStart: () => this.#startDueQueries(),
      onAnswer: (report) => runDetached(this.#applyReport(report)),
      onProbe: ({ view }) => runDetached(this.#queryProvider(view).then((isConfirmed) => isConfirmed && this.confirmViews(view))),
      onAttemptEnd: (reports, hasAllFailed) => {
        // A client that reaches no aggregator must still learn of a confirmation, or its reads would pause for ever.
        const view = hasAllFailed && reports.find(({ isOpen }) => isOpen)?.view;
        if (view) runDetached(this.#queryProvider(view).then((isConfirmed) => isConfirmed && this.confirmViews(view)));
        this.#startDueQueries();
      },
    });
    network.scope.signal.addEventListener("abort", () => clearTimeout(this.#timer));
  }

  /** Returns this client's views of the current log that have no confirmation. */
  listViews(): PendingView[] {
    return this.#views.filter(({ log, step }) => log === this.context.network.log.id && step !== "confirmed");
  }

  /** Reports whether no unconfirmed result has reached the application: only calls under "require" have pending views, and those cover the unconfirmed of `heads`. */
  isProtected(heads: TreeHead[]): boolean {
    const pending = this.listViews();
    return (
      pending.every(({ isExposed }) => !isExposed) &&
      heads.every((head) => this.isConfirmed(head) || pending.some(({ extension }) => extension.root === head.root))
    );
  }

  /** Whether the client can keep the receipts of another unconfirmed response. */
  get hasReceiptCapacity(): boolean {
    return this.listViews().reduce((count, { receipts }) => count + receipts.length, 0) < MAX_KEPT_RECEIPTS;
  }

  /** Reports whether f + 1 aggregators keep the receipt with the key `storeKey`. */
  readonly isReported = (storeKey: string): boolean =>
    this.#views.some(({ receipts }) => receipts.some((receipt) => receipt.storeKey === storeKey && receipt.isDelivered));

  /** Reports whether a report of this client has delivered that receipt, or is delivering it. */
  readonly hasReport = (storeKey: string): boolean =>
    this.#views.some((view) =>
      view.receipts.some(
        (receipt) => receipt.storeKey === storeKey && (receipt.isDelivered || view.step !== "ended" || hasOpenReport(view)),
      ),
    );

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
    const idle = replaced.filter(({ step }) => step === "idle");
    replaced.forEach(dropReports);
    const receipts = [...replaced, view].flatMap((source) => source.receipts);
    const added: PendingView = {
      ...view,
      receipts,
      extension: view.checkpoint,
      isExposed: !view.isRequired || replaced.some(({ isExposed }) => isExposed),
      receivedAt: Math.min(performance.now(), ...replaced.map(({ receivedAt }) => receivedAt)),
      step: view.isAwaited || hasAskedProvider ? "provider" : "idle",
      providerAt:
        receipts.length >= URGENT_RECEIPT_COUNT ? 0 : Math.min(startAt + PROVIDER_DELAY_MS, ...idle.map(({ providerAt }) => providerAt)),
      reportAt: Math.min(view.isAwaited ? performance.now() : startAt + REPORT_DELAY_MS, ...idle.map(({ reportAt }) => reportAt)),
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
   * To limit the load of an outage, only retries 2, 4, 8 and so on also ask the aggregators (2 not if they lack the view), and none asks the validators.
   */
  async retryView(scope: Scope, view: PendingView): Promise<void> {
    const retry = { startedAt: performance.now() };
    this.reporter.retries.add(retry);
    try {
      await this.#retryView(scope, view);
    } finally {
      this.reporter.retries.delete(retry);
      this.reporter.changes.notifyAll();
    }
  }

  async #retryView(scope: Scope, view: PendingView): Promise<void> {
    const { network, state } = this.context;
    for (let count = 1; view.step !== "confirmed"; count++) {
      const { session } = await scope.wait(state.load());
      if (session.violation || session.log !== view.log || network.isRetired) return;
      const isConfirmed = () => view.step === "confirmed";
      const timeoutMs = Math.min(250 * 2 ** count, MAX_RETRY_DELAY_MS);
      if (await isFulfilled(scope.run((delay) => this.changes.waitUntil(delay, isConfirmed), { timeoutMs }))) return;
      scope.signal.throwIfAborted();
      if (await scope.wait(this.#queryProvider(view.checkpoint))) this.confirmViews(view.checkpoint);
      else if (count > (view.reports?.[0]?.isViewLacked ? 2 : 1) && !(count & (count - 1)) && !hasOpenReport(view)) this.#openReports(view);
      // A later view may have replaced it.
      if (this.isConfirmed(view.checkpoint)) this.#endView(view, "confirmed");
    }
  }

  /** Whether a read under "require" must call {@link waitForReads}. */
  get areReadsPaused(): boolean {
    return this.reporter.areReadsPaused || this.#getPauseMs() > 0;
  }

  /** Returns when reads under "require" may start. During a pause after a slow report, it probes the provider. */
  async waitForReads(scope: Scope): Promise<void> {
    const { changes, pause } = this.reporter;
    while (this.areReadsPaused) {
      const pauseMs = this.#getPauseMs();
      const view = pauseMs > 0 && pause.takeProbe();
      if (view) runDetached(this.#queryProvider(view));
      const timeoutMs = Math.ceil(Math.min(pauseMs || Infinity, PAUSE_PROBE_INTERVAL_MS));
      await isFulfilled(scope.run((delay) => changes.waitUntil(delay, () => !this.areReadsPaused), { timeoutMs }));
      scope.signal.throwIfAborted();
    }
  }

  #getPauseMs(): number {
    return this.reporter.pause.getRemainingMs(this.context.network.log.id);
  }

  /** Forgets the ended views under `heads`, whose receipts a covered attestation has offered. */
  releaseViews(heads: TreeHead[]): void {
    const released = this.#views.filter(({ step, extension }) => step === "ended" && heads.some((head) => isSameHead(head, extension)));
    released.forEach(dropReports);
    this.#views = this.#views.filter((view) => !released.includes(view));
    this.reporter.changes.notifyAll();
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
    this.#timer = undefined;
    if (this.context.network.scope.signal.aborted) return;
    const now = performance.now();
    // Views wait for the running attempt, so that linked ones share a report.
    const mayQuery = !this.reporter.isBusy;
    let wakeAt = Infinity;
    for (const view of this.#views.filter(({ step }) => step === "idle" || step === "provider")) {
      if (mayQuery && now >= view.reportAt) {
        view.step = "aggregators";
        runDetached(this.#askAggregators(view, view.reportAt));
        continue;
      }
      this.reporter.limitAttempt(view.reportAt, view.isRequired ?? false, getRelayDeadline(view));
      if (view.step === "idle" && now >= view.providerAt) {
        view.step = "provider";
        runDetached(this.#askProvider(view));
      }
      wakeAt = Math.min(wakeAt, mayQuery ? view.reportAt : Infinity, view.step === "idle" ? view.providerAt : Infinity);
    }
    if (wakeAt < Infinity) this.#timer = setTimeout(() => this.#startDueQueries(), Math.ceil(wakeAt - now));
  }

  async #queryProvider(head: TreeHead): Promise<boolean> {
    const isConfirmed = await queryProvider(this.context.network, head);
    if (isConfirmed) this.reporter.recordProviderConfirmation();
    return isConfirmed;
  }

  async #askProvider(view: PendingView): Promise<void> {
    if (await this.#queryProvider(view.checkpoint)) return this.confirmViews(view.checkpoint);
    view.reportAt = Math.min(view.reportAt, performance.now());
    this.#startDueQueries();
  }

  async #askAggregators(view: PendingView, dueAt = Infinity): Promise<void> {
    const { network, options } = this.context;
    if (view.log !== network.log.id) return this.#endView(view, "ended");
    const { sequence } = network.getCosigners();
    const reports = this.#openReports(view);
    getElement(reports, 0).dueAt = dueAt;
    await this.reporter.changes.waitUntil(network.scope, () => reports.every(({ isOpen, isDecided }) => !isOpen || isDecided));
    for (const report of reports) await this.#applyReport(report);
    if (view.step === "confirmed") return;
    const first = getElement(reports, 0);
    if ((first.isDropped || !network.findTrustedConfiguration(sequence)) && !first.hasEvidence) return this.#askAggregators(view);
    this.lacksQuorum = !first.hasQuorum;
    if (reports.some((report) => report.hasEvidence || report.hasHonestMember(report.conflicting))) return this.#endView(view, "ended");

    const statusError = await this.#reuseStatus()
      .catch(network.checkStatus)
      .catch((error: unknown) => error);
    let error: TallyrodError | undefined;
    if (sequence !== network.getCosigners().sequence) return this.#askAggregators(view);
    if (statusError && !first.hasHonestMember(first.signed)) {
      error = hasCode(statusError, "invalid")
        ? statusError
        : new UnconfirmedError("unconfirmed", `neither the aggregators nor the validators answer: ${describeError(statusError)}`);
    } else if (network.isUnverified && !options.continueAfterViolation) {
      error = new UnconfirmedError("unverified", "the latest verdict of the log is unverified");
    }
    this.#endView(view, "ended", error);
  }

  /** Gives `view`, and the receipts that no earlier report has delivered, to the aggregators in force. */
  #openReports(view: PendingView): Report[] {
    const { network } = this.context;
    const cosigners = network.getCosigners();
    const unreported = view.receipts.filter(({ reportedSequence }) => reportedSequence !== cosigners.sequence);
    const chunks = unreported.length > 0 ? splitIntoChunks(unreported, MAX_UPLOADED_RECEIPTS) : [[]];
    const reports = chunks.map((receipts) => new Report(cosigners, view.checkpoint, receipts, view.isAwaited, view.isRequired));
    if (performance.now() < view.receivedAt + REPORT_DELAY_MS) for (const report of reports) report.relayUntil = getRelayDeadline(view);
    dropReports(view);
    view.reports = reports;
    this.reporter.addReports(reports);
    // The repeats of an ended view move to the members that replace these.
    const reopenIfReplaced = () => {
      const isLive = view.reports === reports && view.step === "ended" && view.log === network.log.id;
      if (isLive && reports.some(({ isDelivered }) => !isDelivered)) this.#openReports(view);
    };
    runDetached(this.reporter.changes.waitUntil(network.scope, () => !reports.some(({ isOpen }) => isOpen)).then(reopenIfReplaced));
    return reports;
  }

  /** Records what the answers to `report` show. Replaced members may all be faulty, so their signatures need a recent status. */
  async #applyReport(report: Report): Promise<void> {
    const { network, state } = this.context;
    const { cosigners, view } = report;
    const logId = cosigners.log.id;
    if (report.hasEvidence) state.setViolation(logId, "an aggregator holds valid evidence against it");
    if (report.isDelivered) {
      // Receipts that too few members keep stay for the attestation.
      const isKept = report.hasHonestMember(report.keeping);
      for (const receipt of report.receipts) [receipt.reportedSequence, receipt.isDelivered] = [cosigners.sequence, isKept];
      this.#removeUnusedReceipts();
    }
    if (!report.isConfirmed && !report.hasHonestMember(report.conflicting)) return;
    if (!(await isFulfilled(network.waitForRecentStatus(network.scope)))) return;
    if (!network.findTrustedConfiguration(cosigners.sequence)) return;
    if (report.isConfirmed) return this.confirmViews(view);
    state.setViolation(logId, `more than f aggregators report that its checkpoint of size ${view.size} conflicts with its log`);
    state
      .update(({ session }) => session.log === logId && unlinkView(session, view))
      .catch((error: unknown) => reportError(this.context, error));
  }

  #endView(view: PendingView, step: "ended" | "confirmed", error?: TallyrodError): void {
    if (view.step === "confirmed") return;
    Object.assign(view, { step, error });
    if (step === "confirmed") dropReports(view);
    view.onEnd(error);
    this.reporter.changes.notifyAll();
    this.#removeUnusedReceipts();
    this.changes.notifyAll();
  }

  /** Deletes the receipts of confirmed views, and the oldest of those that are delivered. */
  #removeUnusedReceipts(): void {
    const ended = this.#views.filter(({ step }) => step === "ended");
    const removed = this.#views.filter(({ step }) => step === "confirmed").flatMap(({ receipts }) => receipts);
    const delivered = ended.flatMap(({ receipts }) => receipts.filter(({ isDelivered }) => isDelivered));
    const evicted = new Set(delivered.slice(0, -MAX_UPLOADED_RECEIPTS));
    for (const view of ended) view.receipts = view.receipts.filter((receipt) => !evicted.has(receipt));
    removed.push(...evicted);
    this.#views = this.#views.filter(
      (view) => view.step !== "confirmed" && (view.step !== "ended" || view.receipts.length > 0 || hasOpenReport(view)),
    );
    // After a failure, the receipts are deleted with their attestation.
    if (removed.length > 0)
      runDetached(this.context.state.update((_, changes) => removed.forEach(({ storeKey }) => changes.set(storeKey, undefined))));
  }
}
