// Performs the rounds in which the outbox's core forces the deletions that the provider does not confirm.
import { runDetached, type Scope } from "../concurrency/scope.js";
import { generateRandomHex } from "../protocol/bytes.js";
import { getElement } from "../protocol/check.js";
import { decode, encode } from "../protocol/codec.js";
import { Cosigners } from "../protocol/confirmation.js";
import { ForceRequest, ForceResponse } from "../protocol/forced.js";
import { MAX_FORCED_SKIP } from "../protocol/write.js";
import type { Context } from "./context.js";
import type { Network } from "./network.js";
import type { MemberAnswer } from "./outbox/forced-copy.js";
import { finishRound, type ForceRound, isRoundDecided, needsLateMember, pollForcing } from "./outbox/forcing.js";
import type { OutboxStore } from "./outbox-store.js";
import type { Sender } from "./send.js";

/** A round's timeout doubles between these bounds while no quorum responds. It ignores the estimate of a round trip, which the provider controls. */
const MIN_ROUND_TIMEOUT_MS = 4000;
const MAX_ROUND_TIMEOUT_MS = 16_000;
/** Bounds a round once a quorum has responded. */
const LATE_MEMBER_TIMEOUT_MS = 1000;
/** A round that needs a late member gets at least this long in all. */
const SLOW_MEMBER_TIMEOUT_MS = 2750;
/** The pause after a failure of the store. */
const RETRY_DELAY_MS = 1000;

/** Asks the members of the configuration that `failureCount` selects among the one in force and the scheduled ones. */
export type AskMembers = (
  scope: Scope,
  round: ForceRound,
  failureCount: number,
  timeoutMs: number,
) => Promise<Omit<MemberAnswer, "versionSkip">>;

/** Returns the verified responses that arrive in time, or before they decide `round`. A late member still gets the request. */
export async function askMembers(
  network: Network,
  ...[parent, round, failureCount, timeoutMs]: Parameters<AskMembers>
): ReturnType<AskMembers> {
  const { log, nodes } = network;
  network.prefetchStatus();
  if (log.id !== round.logId) return { claims: [], quorum: 0 };
  const configurations = network.listConfigurations(log.id);
  const cosigners = new Cosigners(network.genesis.id, log, getElement(configurations, failureCount % configurations.length));
  const { group, quorum } = cosigners;
  const { key, version, operationId, offeredCopy } = round;
  const request = { log: log.id, nonce: generateRandomHex(32), key, version, operationId, deletion: offeredCopy };
  const claims: ForceResponse[] = [];
  const slowEndAt = performance.now() + SLOW_MEMBER_TIMEOUT_MS;
  const getLateTimeoutMs = () =>
    Math.max(LATE_MEMBER_TIMEOUT_MS, needsLateMember(round, claims, quorum) ? slowEndAt - performance.now() : 0);
  await new Promise<unknown>((resolve, reject) => {
    const askAll = (scope: Scope) =>
      Promise.allSettled(
        group.map(async (member, index) => {
          const response = decode(ForceResponse, await nodes.callNode(scope, member, "/v1/force", encode(ForceRequest, request)));
          await cosigners.verifyForceResponse(request, index, response);
          claims.push(response);
          if (isRoundDecided(round, claims, quorum)) resolve(undefined);
          else if (claims.length === quorum) runDetached(scope.sleep(getLateTimeoutMs()).then(resolve));
        }),
      );
    parent.run(askAll, { timeoutMs }).then(resolve, reject);
  });
  if (claims.length < quorum) runDetached(network.checkStatusAfterFailure());
  return { claims: [...claims], quorum };
}

/** Runs until the scope of `context` ends, beside the calls, whose requests may hang. */
export async function forceDeletions(
  { scope }: Context,
  outbox: OutboxStore,
  sender: Sender,
  ask: AskMembers,
  onError: (error: unknown) => void,
): Promise<void> {
  let [failureCount, timeoutMs] = [0, MIN_ROUND_TIMEOUT_MS];
  const runRound = async (round: ForceRound) => {
    const [initialFailureCount, initialTimeoutMs] = [failureCount, timeoutMs];
    const { claims, quorum } = await ask(scope, round, failureCount, timeoutMs);
    timeoutMs = claims.length < quorum ? Math.min(2 * initialTimeoutMs, MAX_ROUND_TIMEOUT_MS) : MIN_ROUND_TIMEOUT_MS;
    if (claims.length < quorum) failureCount = Math.max(failureCount, initialFailureCount + 1);
    const versionSkip = MAX_FORCED_SKIP / 4 + (parseInt(generateRandomHex(4), 16) % (MAX_FORCED_SKIP / 2));
    await sender.commitEvent(scope, (core) => finishRound(core, round.deletionId, { claims, quorum, versionSkip }), true);
  };
  const endFailedRound = ({ deletionId }: ForceRound, error: unknown) => {
    if (scope.signal.aborted) return;
    onError(error);
    runDetached(outbox.commitEventually((core) => finishRound(core, deletionId, { claims: [], quorum: 0, versionSkip: 0 })));
  };
  for (let wakeAt: number | undefined; ;) {
    await sender.waitForWakeup(scope, () => outbox.core.isForcingWoken, wakeAt);
    try {
      const polled = await outbox.commitEvent((core) => pollForcing(core));
      for (const round of polled.rounds) runRound(round).catch((error: unknown) => endFailedRound(round, error));
      ({ wakeAt } = polled);
    } catch (error) {
      onError(error);
      await scope.sleep(RETRY_DELAY_MS);
      wakeAt = performance.now();
    }
  }
}
