import { Condition } from "../concurrency/condition.js";
import { runDetached } from "../concurrency/scope.js";
import { MAX_UPLOADED_RECEIPTS } from "../protocol/attestation.js";
import { getElement, isFulfilled } from "../protocol/check.js";
import { getHttpStatus, OVERLOADED_STATUS } from "../routing/status-error.js";
import type { Network } from "./network.js";
import type { Report } from "./report.js";

/** After these, an attempt is late, and the next member is asked. They do not depend on measured round trips, which the provider can inflate. */
const ATTEMPT_TIMEOUT_MS = 1500;
const UPLOAD_MS_PER_RECEIPT = 25;
/** Replaces the timeout under "require", whose reports start without a delay. In a burst of reports, leaving a slow member costs a handshake. */
const REQUIRED_ATTEMPT_TIMEOUT_MS = 2750;
/**
 * The first f members that get a view share one timeout and this margin, from when the view is due.
 * So neither they nor earlier reports can keep it from an honest member until its page is closed.
 */
const DEADLINE_MARGIN_MS = 750;
/** Applies even after that deadline. */
const MIN_ATTEMPT_MS = 500;
/** An overloaded member gets the report again after one to two such delays, while the timeout lasts. */
const BUSY_DELAY_MS = 400;
/** Only releases a request. */
const REQUEST_TIMEOUT_MS = 10_000;
/** Once every member has failed, the delay between attempts doubles between these with each further round. */
const FIRST_REPEAT_DELAY_MS = 250;
const MAX_REPEAT_DELAY_MS = 4000;
/** Bounds an attempt, unless the previous one has failed. It then has the receipts of one full report. */
const MAX_ATTEMPT_RECEIPTS = 4 * MAX_UPLOADED_RECEIPTS;
/** The time without an acknowledged report, or of a call's retries, after which reads under "require" pause. */
const READ_PAUSE_DELAY_MS = 1000;

/** Returns the part of the timeout that each of the first f members has. */
function getShareMs({ cosigners }: Report, isRequired: boolean): number {
  return (isRequired ? REQUIRED_ATTEMPT_TIMEOUT_MS : ATTEMPT_TIMEOUT_MS) / Math.max(cosigners.group.length - cosigners.quorum, 1);
}

/** Returns when `member`, or else the next one that gets `report`, is late at the latest. */
function getDeadline(report: Report, member?: number): number {
  const asked = new Set([...report.finished, member ?? -1]);
  if (report.hasHonestMember(asked)) return Number.MAX_VALUE;
  return Math.min(report.dueAt + asked.size * getShareMs(report, report.isRequired) + DEADLINE_MARGIN_MS, Number.MAX_VALUE);
}

/** What a {@link Reporter} tells its owner. */
export interface ReportListener {
  onAttemptStart(): void;
  onAnswer(report: Report): void;
  /** Follows each attempt. `hasAllFailed` says that the attempts since the last success have asked every member. */
  onAttemptEnd(reports: Report[], hasAllFailed: boolean): void;
}

/** Sends the open reports to one member at a time, and keeps to a member that serves them. */
export class Reporter {
  /** Is notified when a report changes. */
  readonly changes = new Condition();
  /** The calls that wait for a confirmation after their steps. They notice when confirmations are back. */
  readonly retries = new Set<{ startedAt: number }>();
  /** In the order of their next attempts. */
  #reports: Report[] = [];
  /** The reports of the attempt that is in flight and not late. */
  #attempt: Report[] | undefined;
  /** When that attempt is late, and what then ends it. */
  #lateAt = 0;
  #markLate: () => void = () => undefined;
  /** The next member to ask, as an index in the client's order of the group. */
  #rank = 0;
  #failureCount = 0;
  /** Unless it is 0, the timeout of the attempt that found the member busy. */
  #stayUntil = 0;
  /** When the first of the reports was opened, or the latest one acknowledged. */
  #waitingSince = 0;
  #isClosing = false;
  #timer: ReturnType<typeof setTimeout> | undefined;

  constructor(
    private readonly network: Network,
    private readonly listener: ReportListener,
  ) {
    network.scope.signal.addEventListener("abort", () => clearTimeout(this.#timer));
  }

  get isBusy(): boolean {
    return this.#attempt !== undefined;
  }

  /** Keeps a provider that confirms nothing from turning every read into load on the aggregators. */
  get areReadsPaused(): boolean {
    const isUnacknowledged = (report: Report) => report.isOpen && !report.hasEvidence && !report.hasHonestMember(report.signed);
    const isOverdue = (time: number) => performance.now() - time > READ_PAUSE_DELAY_MS;
    return (
      (isOverdue(this.#waitingSince) && this.#reports.some(isUnacknowledged)) ||
      [...this.retries].some(({ startedAt }) => isOverdue(startedAt))
    );
  }

  /** Sends `reports` as soon as no attempt is in flight. */
  addReports(reports: Report[]): void {
    if (this.#reports.length === 0) [this.#waitingSince, this.#failureCount, this.#stayUntil] = [performance.now(), 0, 0];
    this.#reports.push(...reports);
    // Views that are due together share the attempt.
    if (!this.#stayUntil) queueMicrotask(() => this.#startAttempt());
  }

  /** Makes the attempt in flight late before it has kept a view that is due at `dueAt` waiting for long. */
  limitAttempt(dueAt: number, isRequired: boolean): void {
    const lateAt = this.#attempt ? dueAt + getShareMs(getElement(this.#attempt, 0), isRequired) : Infinity;
    if (lateAt < this.#lateAt) this.#setLateTime(lateAt);
  }

  #setLateTime(lateAt: number): void {
    clearTimeout(this.#timer);
    this.#lateAt = lateAt;
    this.#setTimer(this.#markLate, lateAt - performance.now());
  }

  /** Sends each open report to every member from now on, because the client cannot repeat it. */
  startClosing(): void {
    [this.#isClosing, this.#attempt, this.#stayUntil] = [true, undefined, 0];
    this.#startAttempt();
  }

  #startAttempt(): void {
    const { network } = this;
    if (this.#attempt || network.scope.signal.aborted) return;
    clearTimeout(this.#timer);
    const { group, sequence } = network.getCosigners();
    // Replaced members may never answer.
    for (const report of this.#reports) report.isDropped ||= report.cosigners.sequence !== sequence;
    this.#reports = this.#reports.filter(({ isOpen }) => isOpen).sort((left, right) => getDeadline(left) - getDeadline(right));
    this.changes.notifyAll();
    const first = this.#reports[0];
    if (!first) return;
    const order = network.nodes.orderEndpoints(group).map((endpoint) => group.indexOf(endpoint));
    if (first.round.size === group.length) first.round.clear();
    while (!this.#stayUntil && first.round.has(getElement(order, this.#rank % group.length))) this.#rank++;
    const member = getElement(order, this.#rank % group.length);
    const receiptLimit = this.#failureCount > 0 ? MAX_UPLOADED_RECEIPTS : MAX_ATTEMPT_RECEIPTS;
    let receiptCount = 0;
    const attempt = this.#reports.filter(
      ({ receipts }) => receiptCount + receipts.length <= receiptLimit && ((receiptCount += receipts.length), true),
    );
    // Reports that keep failing must not hold up the others.
    [this.#attempt, this.#reports] = [attempt, [...this.#reports.filter((report) => !attempt.includes(report)), ...attempt]];
    this.#markLate = () => {
      for (const report of attempt) if (!report.finished.has(member)) [report.awaited, report.finished].forEach((set) => set.add(member));
      this.#endAttempt(attempt);
    };
    const timeoutMs = attempt.every(({ isRequired }) => isRequired) ? REQUIRED_ATTEMPT_TIMEOUT_MS : ATTEMPT_TIMEOUT_MS;
    const now = performance.now();
    const deadline = Math.max(Math.min(...attempt.map((report) => getDeadline(report, member))), now + MIN_ATTEMPT_MS);
    this.#setLateTime(Math.min(now + timeoutMs + receiptCount * UPLOAD_MS_PER_RECEIPT, deadline, this.#stayUntil || Infinity));
    this.listener.onAttemptStart();
    const requests = attempt.flatMap((report) => {
      report.round.add(member);
      return (this.#isClosing ? order : [member]).map((target) => this.#sendReport(report, target, target === member));
    });
    runDetached(Promise.all(requests).then((areBusy) => this.#endAttempt(attempt, areBusy.includes(true) ? this.#lateAt : 0)));
  }

  #setTimer(callback: () => void, delayMs: number): void {
    this.#timer = setTimeout(() => {
      this.#timer = undefined;
      callback();
    }, delayMs);
  }

  /** Reports whether the member is overloaded, or its peers are and lack the view. */
  async #sendReport(report: Report, member: number, needsForwarding: boolean): Promise<boolean> {
    const { nodes, scope } = this.network;
    const endpoint = getElement(report.cosigners.group, member);
    const response = scope.run((limited) => nodes.callNode(limited, endpoint, "/v1/report", report.encodeRequest(needsForwarding)), {
      timeoutMs: REQUEST_TIMEOUT_MS,
    });
    const isAnswered = await isFulfilled(response.then((encoded) => report.addAnswer(member, encoded)));
    report.finished.add(member);
    if (isAnswered && report.hasHonestMember(report.signed)) this.#waitingSince = performance.now();
    if (isAnswered) this.listener.onAnswer(report);
    this.changes.notifyAll();
    const isOverloaded = (await response.then(() => 0, getHttpStatus)) === OVERLOADED_STATUS;
    return isOverloaded || (isAnswered && report.unmatched.size > 0 && !report.hasEvidence && !report.isDelivered);
  }

  /** Selects the next member if `attempt` has left a report open, unless a busy one has time until `busyUntil`. A call that waits for the first answers waits for no backoff. */
  #endAttempt(attempt: Report[], busyUntil = 0): void {
    if (this.#attempt !== attempt) return;
    const hasFailed = attempt.some((report) => report.isOpen || !report.isDelivered);
    const busyDelayMs = BUSY_DELAY_MS * (1 + Math.random());
    const stays = hasFailed && !this.#isClosing && performance.now() + busyDelayMs + BUSY_DELAY_MS < busyUntil;
    this.#stayUntil = stays ? busyUntil : 0;
    // An excluded read is repeated, and a faulty member would exclude each repeat too.
    if (!hasFailed && attempt.some(({ cosigners, view }) => cosigners.log.minReadSize > view.size)) this.#rank++;
    if (!stays) [this.#failureCount, this.#rank] = hasFailed ? [this.#failureCount + 1, this.#rank + 1] : [0, this.#rank];
    const doublingCount = Math.floor(this.#failureCount / getElement(attempt, 0).cosigners.group.length) - 1;
    const isCallWaiting = this.#reports.some((report) => report.isOpen && report.isAwaited && !report.isDecided);
    const delayMs = Math.min(FIRST_REPEAT_DELAY_MS * 2 ** Math.max(doublingCount, 0), MAX_REPEAT_DELAY_MS);
    const needsBackoff = stays || (hasFailed && !isCallWaiting && (doublingCount >= 0 || this.#isClosing));
    clearTimeout(this.#timer);
    this.#attempt = undefined;
    if (this.network.scope.signal.aborted) return;
    if (needsBackoff) this.#setTimer(() => this.#startAttempt(), stays ? busyDelayMs : (delayMs * (1 + Math.random())) / 2);
    this.changes.notifyAll();
    this.listener.onAttemptEnd(attempt, doublingCount >= 0);
    if (!needsBackoff) this.#startAttempt();
  }
}
