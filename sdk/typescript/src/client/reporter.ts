import { Condition } from "../concurrency/condition.js";
import { runDetached } from "../concurrency/scope.js";
import { MAX_UPLOADED_RECEIPTS } from "../protocol/attestation.js";
import { getElement, isFulfilled } from "../protocol/check.js";
import { decode, encode } from "../protocol/codec.js";
import { ViolationNotices } from "../protocol/confirmation.js";
import { Checkpoint } from "../protocol/log.js";
import { getHttpStatus, OVERLOADED_STATUS } from "../routing/status-error.js";
import type { Network } from "./network.js";
import { ReadPause } from "./read-pause.js";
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
const DEADLINE_MARGIN_MS = 600;
/** Applies even after that deadline. */
const MIN_ATTEMPT_MS = 500;
/** An overloaded member gets the report again after one to two such delays, while the timeout lasts. */
const BUSY_DELAY_MS = 400;
/** Only releases a request. */
const REQUEST_TIMEOUT_MS = 10_000;
/** Once every member has failed, the delay between attempts doubles between these with each further round. */
const FIRST_REPEAT_DELAY_MS = 250;
const MAX_REPEAT_DELAY_MS = 4000;
/** Under "require", an attempt waits for one to three such delays once f + 1 members are overloaded. Further dials would prolong that. */
const OVERLOAD_DELAY_MS = 2000;
/** The provider is asked so long before such an attempt, because its answer saves a dial. */
const OVERLOAD_PROBE_MS = 600;
/** A query for violation notices is late after the first of these, and ends after the second. A late answer still saves a handshake. */
const NOTICE_LATE_MS = 750;
const NOTICE_TIMEOUT_MS = 1000;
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
  /** Precedes an attempt at overloaded members. */
  onProbe(report: Report): void;
  /** Follows each attempt. `hasAllFailed` says that the attempts since the last success have asked every member. */
  onAttemptEnd(reports: Report[], hasAllFailed: boolean): void;
}

/** Sends the open reports to one member at a time, and keeps to a member that serves them. */
export class Reporter {
  /** Is notified when a report changes. */
  readonly changes = new Condition();
  /** The calls that wait for a confirmation after their steps. They notice when confirmations are back. */
  readonly retries = new Set<{ startedAt: number }>();
  readonly pause = new ReadPause();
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
  /** The latest backoff was for overloaded members. */
  #isOverloaded = false;
  /** The attempt in flight asks the provider for violation notices. */
  #isRelayed = false;
  /** Such an attempt has left a report open, and the provider has confirmed nothing since. */
  #hasRelayFailed = false;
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

  /** Ends what the provider's failures have started. */
  recordProviderConfirmation(): void {
    this.#hasRelayFailed = false;
    this.pause.lift();
    this.changes.notifyAll();
  }

  /** Sends `reports` as soon as no attempt is in flight. */
  addReports(reports: Report[]): void {
    if (this.#reports.length === 0) [this.#waitingSince, this.#failureCount, this.#stayUntil] = [performance.now(), 0, 0];
    this.#reports.push(...reports);
    // Views that are due together share the attempt.
    if (!this.#stayUntil) queueMicrotask(() => this.#startAttempt());
  }

  /** Makes the attempt in flight late before it has kept a view that is due at `dueAt` waiting for long, or a relayed one beyond `relayUntil`. */
  limitAttempt(dueAt: number, isRequired: boolean, relayUntil: number): void {
    if (!this.#attempt) return;
    const lateAt = Math.min(dueAt + getShareMs(getElement(this.#attempt, 0), isRequired), this.#isRelayed ? relayUntil : Infinity);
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
    const isDue = ({ round, relayUntil }: Report) => round.size > 0 || performance.now() >= relayUntil;
    this.#isRelayed = !this.#hasRelayFailed && !this.#isClosing && !this.#reports.some(isDue);
    if (this.#isRelayed) return this.#startRelayedAttempt([...this.#reports]);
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
      for (const report of attempt)
        if (!report.finished.has(member)) [report.awaited, report.finished, report.overloaded].forEach((set) => set.add(member));
      this.#endAttempt(attempt);
    };
    const timeoutMs = attempt.every(({ isRequired }) => isRequired) ? REQUIRED_ATTEMPT_TIMEOUT_MS : ATTEMPT_TIMEOUT_MS;
    const now = performance.now();
    const deadline = Math.max(Math.min(...attempt.map((report) => getDeadline(report, member))), now + MIN_ATTEMPT_MS);
    this.#setLateTime(Math.min(now + timeoutMs + receiptCount * UPLOAD_MS_PER_RECEIPT, deadline, this.#stayUntil || Infinity));
    this.listener.onAttemptStart();
    // The members may be slow because a failure of the relay has sent them every session.
    if (this.#failureCount > 0 && !this.#isOverloaded && !this.#isClosing) runDetached(this.#queryNotices(attempt));
    const slowAt = now + READ_PAUSE_DELAY_MS + receiptCount * UPLOAD_MS_PER_RECEIPT;
    const onClosed = (report: Report, sender: number) => {
      const isOverloaded = report.hasHonestMember(report.overloaded);
      const excessMs = !report.isRequired ? 0 : isOverloaded ? Infinity : performance.now() - slowAt;
      if (excessMs > 0) this.pause.start(report.cosigners.log.id, report.view, excessMs);
      // A faulty member would cause each further pause too. Otherwise a late member has its connection, and the next one may not.
      if (excessMs > 0 || this.#attempt !== attempt) this.#rank = order.indexOf(sender) + (excessMs > 0 && !isOverloaded ? 1 : 0);
    };
    const requests = attempt.flatMap((report) => {
      report.round.add(member);
      return (this.#isClosing ? order : [member]).map((target) => this.#sendReport(report, target, target === member, onClosed));
    });
    runDetached(Promise.all(requests).then((areBusy) => this.#endAttempt(attempt, areBusy.includes(true) ? this.#lateAt : 0)));
  }

  /** Evidence ends the cosigning for all sessions at once, so each first asks its provider whether its views need a report. */
  #startRelayedAttempt(attempt: Report[]): void {
    const end = () => {
      if (this.#attempt !== attempt) return;
      [this.#attempt, this.#hasRelayFailed] = [undefined, attempt.some(({ isOpen }) => isOpen)];
      this.listener.onAttemptEnd(attempt, false);
      this.#startAttempt();
    };
    [this.#attempt, this.#markLate] = [attempt, end];
    this.#setLateTime(Math.min(performance.now() + NOTICE_LATE_MS, ...attempt.map(({ relayUntil }) => relayUntil)));
    this.listener.onAttemptStart();
    runDetached(this.#queryNotices(attempt).then(end));
  }

  /** Asks once for each view of `reports`. Replaced members may all be faulty, so their notices need a recent status. */
  async #queryNotices(reports: Report[]): Promise<void> {
    const { network } = this;
    const queryView = async ({ cosigners, view }: Report) => {
      const response = await network.callRelay(network.scope, "/v1/relay/violation", encode(Checkpoint, view), NOTICE_TIMEOUT_MS);
      const members = await cosigners.verifyViolationNotices(view, decode(ViolationNotices, response));
      await network.waitForRecentStatus(network.scope);
      if (cosigners.log.id !== network.log.id || !network.findTrustedConfiguration(cosigners.sequence)) return;
      this.#hasRelayFailed = false;
      for (const report of reports.filter((other) => other.view === view)) {
        report.addNotices(members);
        this.#recordAnswer(report);
      }
      this.changes.notifyAll();
    };
    await Promise.allSettled(
      reports.filter(({ view }, index) => reports.findIndex((other) => other.view === view) === index).map(queryView),
    );
  }

  #recordAnswer(report: Report): void {
    if (report.hasHonestMember(report.signed)) this.#waitingSince = performance.now();
    if (report.isConfirmed || (report.hasEvidence && report.isDelivered)) report.settled.abort();
    this.listener.onAnswer(report);
  }

  #setTimer(callback: () => void, delayMs: number): void {
    this.#timer = setTimeout(() => {
      this.#timer = undefined;
      callback();
    }, delayMs);
  }

  /** Reports whether the member is overloaded, or its peers are and lack the view. */
  async #sendReport(
    report: Report,
    member: number,
    needsForwarding: boolean,
    onClosed: (report: Report, sender: number) => void,
  ): Promise<boolean> {
    const { nodes, scope } = this.network;
    const endpoint = getElement(report.cosigners.group, member);
    const response = scope.run((limited) => nodes.callNode(limited, endpoint, "/v1/report", report.encodeRequest(needsForwarding)), {
      timeoutMs: REQUEST_TIMEOUT_MS,
      signal: report.settled.signal,
    });
    const status = await response.then(() => undefined, getHttpStatus);
    const isOpen = () => report.isOpen;
    const wasOpen = isOpen();
    const isAnswered = await isFulfilled(response.then((encoded) => report.addAnswer(member, encoded)));
    report.finished.add(member);
    if (status === 0) report.overloaded.add(member);
    if (isAnswered && wasOpen && !isOpen()) onClosed(report, member);
    if (isAnswered) this.#recordAnswer(report);
    this.changes.notifyAll();
    return status === OVERLOADED_STATUS || (isAnswered && report.unmatched.size > 0 && !report.hasEvidence && !report.isDelivered);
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
    const first = getElement(attempt, 0);
    const isOverloaded =
      hasFailed &&
      !isCallWaiting &&
      first.isRequired &&
      first.signed.size === 0 &&
      first.hasHonestMember(first.overloaded) &&
      !this.#isClosing;
    const needsBackoff = stays || isOverloaded || (hasFailed && !isCallWaiting && (doublingCount >= 0 || this.#isClosing));
    clearTimeout(this.#timer);
    this.#attempt = undefined;
    if (this.network.scope.signal.aborted) return;
    const backoffMs = isOverloaded ? OVERLOAD_DELAY_MS * (1 + 2 * Math.random()) : (delayMs * (1 + Math.random())) / 2;
    const probeProvider = () => {
      const open = this.#reports.filter(({ isOpen }) => isOpen);
      runDetached(this.#queryNotices(open));
      if (open[0]) this.listener.onProbe(open[0]);
      this.#setTimer(() => this.#startAttempt(), OVERLOAD_PROBE_MS);
    };
    this.#isOverloaded = isOverloaded && !stays;
    if (this.#isOverloaded) this.#setTimer(probeProvider, backoffMs - OVERLOAD_PROBE_MS);
    else if (needsBackoff) this.#setTimer(() => this.#startAttempt(), stays ? busyDelayMs : backoffMs);
    this.changes.notifyAll();
    this.listener.onAttemptEnd(attempt, doublingCount >= 0 && !this.#isOverloaded);
    if (!needsBackoff) this.#startAttempt();
  }
}
