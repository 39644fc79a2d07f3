import { EpochResponse } from "../protocol/attestation.js";
import { generateRandomHex, hexToBytes } from "../protocol/bytes.js";
import { getElement } from "../protocol/check.js";
import { decode, encode, struct, uint } from "../protocol/codec.js";
import { Cosigners, RelayedBoundaries } from "../protocol/confirmation.js";
import type { Genesis } from "../protocol/genesis.js";
import type { Context } from "./context.js";
import { RELAY_TIMEOUT_MS } from "./network.js";
import { runRelayedCall } from "./relayed-call.js";

// The schedule is in fractions of an epoch. The comments give the times for a 30 s epoch.
/** 1.9 s: from the first unconfirmed operation to the boundary query, and the query's timeout. */
const QUERY_FRACTION = 1 / 16;
/** 7.5 s: from the first operation to the attestation if the query fails, and between retries. */
export const FALLBACK_FRACTION = 1 / 4;
/** 10 s: how much a boundary may be delayed before the client attests for it again. */
const EARLY_FRACTION = 1 / 3;
/** 60 s: how long a slow or halted ledger can postpone an attestation. */
const MAX_SESSION_EPOCHS = 2;

function findMedian<T>(items: T[], compare: (first: T, second: T) => number): T {
  return getElement([...items].sort(compare), items.length >> 1);
}

/** The end of an epoch on the monotonic clock. */
interface Boundary {
  epoch: number;
  endsAt: number;
}

/** What the schedule remembers between sessions. */
export interface ScheduleState {
  /** The epoch at whose start it last attested. */
  attestedEpoch: number | undefined;
  /** When it may attest next at a rate of one per epoch. */
  nextAttestationAt: number;
  /** The aggregators' latest answer. */
  lastBoundary?: Boundary;
  /** The latest epoch whose start came long after its announced time. */
  delayedEpoch?: number;
}

/** The schedule's latest attestation, which counts toward the rate of the next client. `epoch` is 0 if the boundary was unknown. */
export const ScheduledAttestation = struct({ epoch: uint, unixMs: uint });

/** Returns the stored form of the attestation that `schedule` has just admitted. */
export function encodeSchedule({ attestedEpoch = 0 }: ScheduleState): Uint8Array {
  return encode(ScheduledAttestation, { epoch: attestedEpoch, unixMs: Date.now() });
}

/** Restores less than one epoch of the rate, so that a wrong wall clock never postpones the attestation at a known boundary. */
export function restoreSchedule(schedule: ScheduleState, stored: Uint8Array | undefined, epochMs: number): void {
  if (!stored || schedule.nextAttestationAt > 0) return;
  const { epoch, unixMs } = decode(ScheduledAttestation, stored);
  const ageMs = Date.now() - unixMs;
  schedule.attestedEpoch = epoch || undefined;
  if (ageMs >= 0) schedule.nextAttestationAt = performance.now() + epochMs - ageMs;
}

/** Returns the earliest time of the next boundary if `last` is less than an epoch ago, so that failing queries do not multiply the attestations. */
export function estimateBoundary(last: Boundary | undefined, now: number, epochMs: number): Boundary | undefined {
  if (!last || now - last.endsAt > epochMs) return undefined;
  return now > last.endsAt ? { epoch: last.epoch + 1, endsAt: last.endsAt + epochMs } : last;
}

/** Returns the answers of 2f + 1 aggregators, through a relay or else from themselves. */
function fetchAnswers({ network, scope }: Context): Promise<(EpochResponse & Boundary)[]> {
  const { nodes, epochMs } = network;
  const addEndTime = (answer: EpochResponse) => ({ ...answer, endsAt: performance.now() + Math.min(answer.msToBoundary, epochMs) });
  const [nonce, timeoutMs] = [generateRandomHex(32), epochMs * QUERY_FRACTION];
  return runRelayedCall(network, scope, {
    route: "/v1/relay/boundary",
    request: hexToBytes(nonce),
    providerTimeoutMs: Math.min(RELAY_TIMEOUT_MS, timeoutMs),
    directTimeoutMs: timeoutMs,
    parse: async (response, relayScope) => {
      const relayed = decode(RelayedBoundaries, response);
      await network.resolveConfiguration(relayScope, getElement(relayed.boundaries, 0).boundary.configurationSequence);
      const verifications = network
        .listConfigurations(network.log.id)
        .map((configuration) => new Cosigners(network.genesis.id, network.log, configuration).verifyBoundaries(nonce, relayed));
      return (await Promise.any(verifications)).map(addEndTime);
    },
    askMembers: (directScope) => {
      const cosigners = network.getCosigners();
      const call = {
        endpoints: network.listMembers(cosigners.group),
        neededCount: cosigners.quorum,
        route: "/v1/epoch",
        parse: (response: Uint8Array) => addEndTime(decode(EpochResponse, response)),
      };
      return directScope.run((query) => nodes.callMany(query, call), { timeoutMs: nodes.roundTrip.extendTimeout(timeoutMs) });
    },
  });
}

/** Returns the end of the epoch on the monotonic clock: the median of 2f + 1 aggregators, which a faulty one cannot move past a correct one's. */
export async function fetchBoundary(context: Context): Promise<Boundary> {
  const { network } = context;
  const answers = await fetchAnswers(context);
  const { configurationSequence } = findMedian(answers, (first, second) => first.configurationSequence - second.configurationSequence);
  await network.resolveConfiguration(context.scope, configurationSequence);
  const { epoch, endsAt } = findMedian(answers, (first, second) => first.epoch - second.epoch || first.endsAt - second.endsAt);
  network.mergeEpoch(epoch);
  return { epoch, endsAt };
}

/** Returns the aggregators' boundary or, if they do not answer, an estimate. */
async function findBoundary(context: Context, schedule: ScheduleState): Promise<Boundary | undefined> {
  const { epochMs } = context.network;
  const answer = await fetchBoundary(context).catch(() => undefined);
  if (answer) schedule.lastBoundary = answer;
  return answer ?? estimateBoundary(schedule.lastBoundary, performance.now(), epochMs);
}

/** Returns how much longer an attestation that is due at the start of `epoch` waits for `boundary`, which was queried when it was due. */
export function findFurtherDelay(
  boundary: Boundary | undefined,
  { epoch, startedAt, now, epochMs }: Record<"epoch" | "startedAt" | "now" | "epochMs", number>,
): number {
  if (!boundary || boundary.epoch >= epoch) return 0;
  const delayMs = Math.min(boundary.endsAt, startedAt + MAX_SESSION_EPOCHS * epochMs) - now;
  return delayMs < epochMs * QUERY_FRACTION ? 0 : delayMs;
}

/**
 * While the ledger loses slots, every announced time is early, so the client asks again before it attests for the start of `epoch`.
 * It also does if the attestation would put it ahead of one per epoch.
 */
async function confirmBoundary(context: Context, epoch: number, startedAt: number, schedule: ScheduleState): Promise<void> {
  const isAhead = schedule.nextAttestationAt - performance.now() > context.network.epochMs * QUERY_FRACTION;
  if (!isAhead && epoch > (schedule.delayedEpoch ?? -Infinity) + 1) return;
  for (;;) {
    const boundary = await findBoundary(context, schedule);
    const delayMs = findFurtherDelay(boundary, { epoch, startedAt, now: performance.now(), epochMs: context.network.epochMs });
    if (delayMs === 0) return;
    schedule.delayedEpoch = epoch;
    await context.scope.sleep(delayMs);
  }
}

/**
 * Returns at the first epoch boundary after `startedAt`, with the epoch that starts there, or within a quarter of an epoch if the
 * aggregators do not name it. It skips the start of `attestedEpoch`, because a fork delays a boundary after its time was announced.
 */
async function waitForBoundary(context: Context, startedAt: number, schedule: ScheduleState): Promise<number | undefined> {
  const { epochMs, genesis } = context.network;
  const { attestedEpoch } = schedule;
  const sleepUntil = async (time: number, epoch?: number) => {
    await context.scope.sleep(time - performance.now());
    if (epoch !== undefined) await confirmBoundary(context, epoch, startedAt, schedule);
    return epoch;
  };
  const boundary = await findBoundary(context, schedule);
  if (!boundary) return sleepUntil(startedAt + epochMs * FALLBACK_FRACTION);
  const { epoch, endsAt } = boundary;
  if (epoch + 1 === attestedEpoch && endsAt - startedAt < epochMs * EARLY_FRACTION) return sleepUntil(endsAt + epochMs, epoch + 2);
  if (epoch + 1 === attestedEpoch) {
    schedule.delayedEpoch = attestedEpoch;
    return sleepUntil(endsAt, attestedEpoch);
  }
  const windowMs = (epochMs * genesis.ledger.windowBlocks) / genesis.ledger.epochBlocks;
  const hasBoundaryJustPassed = endsAt - epochMs > Math.max(startedAt, performance.now() - windowMs / 2) && epoch !== attestedEpoch;
  return hasBoundaryJustPassed ? epoch : sleepUntil(endsAt, epoch + 1);
}

/**
 * Counts an attestation for the start of `epoch` toward the rate and returns 0, or returns the time until the schedule looks again.
 * A client may be one attestation ahead of one per epoch, but only at a known boundary or with `mayBeAhead`.
 */
export function admitAttestation(
  schedule: ScheduleState,
  epoch: number | undefined,
  now: number,
  epochMs: number,
  mayBeAhead = epoch !== undefined,
): number {
  const earliestAt = schedule.nextAttestationAt - (mayBeAhead ? epochMs : 0);
  if (now < earliestAt) return Math.min(earliestAt - now, epochMs * FALLBACK_FRACTION);
  schedule.attestedEpoch = epoch;
  schedule.nextAttestationAt = Math.max(schedule.nextAttestationAt, now) + epochMs;
  return 0;
}

/**
 * Returns when the session that starts with this call is due to attest, and updates `schedule`. The audit covers confirmed views
 * without an attestation, so that is after one epoch. Once a view stays unconfirmed, it is at the next boundary.
 * `findUnconfirmedTime` returns a lower bound of the time of the first unconfirmed view, or Infinity.
 * `findUnreachableTime` does so for one that reaches no honest member. The ledger is its only way to the audit, so that needs no boundary.
 */
export async function waitUntilDue(
  context: Context,
  schedule: ScheduleState,
  findUnconfirmedTime: () => number,
  findUnreachableTime = () => Infinity,
): Promise<void> {
  const { epochMs } = context.network;
  const startedAt = performance.now();
  for (let now = startedAt, unconfirmedAt = Infinity, dueAt = now + epochMs; ;) {
    await context.scope.sleep(Math.min(dueAt, Math.min(now, unconfirmedAt) + epochMs * QUERY_FRACTION) - now);
    now = performance.now();
    unconfirmedAt = Math.max(startedAt, findUnconfirmedTime());
    if (now >= unconfirmedAt + epochMs * QUERY_FRACTION) return waitForAdmittedBoundary(context, unconfirmedAt, schedule);
    const isUnreachable = now >= Math.max(startedAt, findUnreachableTime()) + epochMs * FALLBACK_FRACTION;
    if (isUnreachable && admitAttestation(schedule, undefined, now, epochMs, true) === 0) return;
    if (now < dueAt) continue;
    const delayMs = admitAttestation(schedule, undefined, now, epochMs);
    if (delayMs === 0) return;
    dueAt = now + delayMs;
  }
}

async function waitForAdmittedBoundary(context: Context, startedAt: number, schedule: ScheduleState): Promise<void> {
  for (;;) {
    const epoch = await waitForBoundary(context, startedAt, schedule);
    const delayMs = admitAttestation(schedule, epoch, performance.now(), context.network.epochMs);
    if (delayMs === 0) return;
    await context.scope.sleep(delayMs);
  }
}

/**
 * Returns when a session whose operations are all confirmed attests, if it is due at a known boundary: at `offset`, from 0 to 1,
 * in the first half of the window. All clients at one instant would overrun the relay and then the aggregators.
 */
export function findSpreadTime({ lastBoundary, attestedEpoch }: ScheduleState, offset: number, ledger: Genesis["ledger"]): number {
  if (!lastBoundary || attestedEpoch === undefined) return 0;
  const blockCount = (attestedEpoch - lastBoundary.epoch - 1) * ledger.epochBlocks + (offset * ledger.windowBlocks) / 2;
  return lastBoundary.endsAt + blockCount * ledger.blockIntervalMs;
}
