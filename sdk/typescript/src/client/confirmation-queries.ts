// The requests with which a client obtains a confirmation that did not come with its response.
import { runDetached, type Scope } from "../concurrency/scope.js";
import { MAX_UPLOADED_RECEIPTS } from "../protocol/attestation.js";
import { isFulfilled, splitIntoChunks } from "../protocol/check.js";
import { decode, encode } from "../protocol/codec.js";
import { type Cosigners, DetachedConfirmation, MAX_CONFIRMATION_HOLD_MS, ViewAnswer, ViewQuery } from "../protocol/confirmation.js";
import type { Endpoint } from "../protocol/configuration.js";
import { verifyEvidence } from "../protocol/evidence.js";
import type { Checkpoint } from "../protocol/log.js";
import { computeHead, isSameHead, TreeHead } from "../protocol/merkle.js";
import type { Observation } from "../protocol/observation.js";
import { getHttpStatus, OVERLOADED_STATUS } from "../routing/status-error.js";
import type { Network } from "./network.js";

const PROVIDER_TIMEOUT_MS = 1500;
const VIEW_QUERY_TIMEOUT_MS = 2000;
/** Keeps a conviction within 10 s if the first aggregator is silent. */
const MAX_VIEW_HEDGE_DELAY_MS = 1500;

/** The verified content of one aggregator's answer. Invalid cosignatures and evidence count as absent. */
export interface VerifiedAnswer {
  member: number;
  status: ViewAnswer["status"];
  cosigningMembers: number[];
  hasEvidence: boolean;
  /** The member has not accepted all the receipts that it needs. */
  isUploadFailed?: boolean;
}

/** What the answers to a view query show together. */
export interface AnswerSummary {
  isConfirmed: boolean;
  hasEvidence: boolean;
  /** f + 1 members call the view conflicting. */
  isConflicting: boolean;
  /** f + 1 members, and so an honest one, have the view. */
  isAdopted: boolean;
  /** f + 1 members have the receipts or do not need them. */
  hasReceipts: boolean;
  /** 2f + 1 members have answered. */
  hasQuorum: boolean;
  /** No further answer is needed. */
  isComplete: boolean;
}

/** Summarizes the `answers` of distinct members. */
export function countAnswers({ group, quorum }: Pick<Cosigners, "group" | "quorum">, answers: VerifiedAnswer[]): AnswerSummary {
  const faultCount = group.length - quorum;
  const cosigningMembers = new Set(answers.flatMap((answer) => answer.cosigningMembers));
  const possibleCount = group.filter((_, index) => cosigningMembers.has(index) || !answers.some(({ member }) => member === index)).length;
  const isConfirmed = cosigningMembers.size >= quorum;
  const hasEvidence = answers.some((answer) => answer.hasEvidence);
  const isConflicting = answers.filter(({ status }) => status === "conflicting").length > faultCount;
  const isAdopted = answers.length > faultCount;
  const hasQuorum = answers.length >= quorum;
  // With fewer than f + 1 answers, a faulty aggregator could keep both the evidence and the view to itself.
  const isComplete = isConfirmed || isConflicting || (hasEvidence && isAdopted) || (hasQuorum && possibleCount < quorum);
  const hasReceipts = answers.filter((answer) => !answer.isUploadFailed).length > faultCount;
  return { isConfirmed, hasEvidence, isConflicting, isAdopted, hasReceipts, hasQuorum, isComplete };
}

/** Reports whether the provider returns a valid confirmation of `head`. */
export async function queryProvider(network: Network, head: TreeHead): Promise<boolean> {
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

async function verifyAnswer(cosigners: Cosigners, view: Checkpoint, aggregator: Endpoint, response: Uint8Array): Promise<VerifiedAnswer> {
  const answer = decode(ViewAnswer, response);
  const member = cosigners.group.indexOf(aggregator);
  await cosigners.verifyViewAnswer(view, member, answer);
  const { status, confirmation, evidence } = answer;
  return {
    member,
    status,
    cosigningMembers: confirmation ? [...(await cosigners.verifyDetachedConfirmation(view, confirmation).catch(() => []))] : [],
    hasEvidence: evidence !== undefined && (await isFulfilled(verifyEvidence(cosigners.log, evidence))),
  };
}

/**
 * Gives `view` to one of `cosigners`, and to all if that one is late or decides nothing. Each that does not match it gets `receipts`.
 * Once f + 1 have matched it, the audit covers it. Unless `isRequired`, the query then waits only briefly for the others, and not at all while they are down.
 */
export function queryAggregators(
  network: Network,
  cosigners: Cosigners,
  view: Checkpoint,
  receipts: Observation[],
  isRequired?: boolean,
): Promise<AnswerSummary> {
  const { roundTrip } = network.nodes;
  let returnEarly: (summary: AnswerSummary) => void;
  const earlySummary = new Promise<AnswerSummary>((resolve) => (returnEarly = resolve));
  const buildRequest = (observations: Observation[]) =>
    encode(ViewQuery, { log: cosigners.log.id, view, observations, omitsEvidence: false });
  const latestAnswers = new Map<Endpoint, Promise<VerifiedAnswer>>();
  const offerReceipts = async (answer: VerifiedAnswer, aggregator: Endpoint) => {
    if (answer.status === "matched") return answer;
    const requests = splitIntoChunks(receipts, MAX_UPLOADED_RECEIPTS).map(buildRequest);
    const responses = await network.uploadReceipts(aggregator, "/v1/view", requests);
    const later = responses.at(-1);
    const latest = later ? await verifyAnswer(cosigners, view, aggregator, later).catch(() => answer) : answer;
    return { ...latest, isUploadFailed: responses.length < requests.length };
  };
  const parse = async (response: Uint8Array, aggregator: Endpoint) => {
    const latestAnswer = offerReceipts(await verifyAnswer(cosigners, view, aggregator, response), aggregator);
    latestAnswers.set(aggregator, latestAnswer);
    return latestAnswer;
  };
  const collectAnswers = (scope: Scope) =>
    network.nodes.callMany(scope, {
      endpoints: network.nodes.orderEndpoints(cosigners.group),
      hedgesToAll: true,
      maxHedgeDelayMs: MAX_VIEW_HEDGE_DELAY_MS,
      route: "/v1/view",
      request: buildRequest([]),
      parse,
      // Calls wait for this query, so it does not wait for an aggregator to recover.
      isFinal: (error) => getHttpStatus(error) !== OVERLOADED_STATUS,
      isComplete(answers) {
        const summary = countAnswers(cosigners, answers);
        const cancelAfter = (delayMs: number) =>
          runDetached(scope.sleep(delayMs).then(() => scope.cancel(new Error("enough aggregators have answered"))));
        if (summary.isComplete) return true;
        if (summary.hasQuorum) {
          cancelAfter(MAX_CONFIRMATION_HOLD_MS);
        } else if (!isRequired && summary.isAdopted && answers.every(({ status }) => status === "matched")) {
          cancelAfter(roundTrip.extendTimeout(MAX_CONFIRMATION_HOLD_MS));
          if (performance.now() < network.quorumOutageEndsAt) returnEarly(summary);
        }
        return false;
      },
    });
  const runQuery = async () => {
    const timeoutMs = roundTrip.extendTimeout(VIEW_QUERY_TIMEOUT_MS);
    let summary = countAnswers(cosigners, await network.scope.run(collectAnswers, { timeoutMs }).catch(() => []));
    // The end of the query evicts receipts and lets the application exit, so it waits for the uploads that may still convict.
    if (!summary.isConfirmed) summary = countAnswers(cosigners, await Promise.all(latestAnswers.values()));
    if (summary.hasQuorum) network.quorumOutageEndsAt = 0;
    else if (!summary.isComplete) network.quorumOutageEndsAt = performance.now() + VIEW_QUERY_TIMEOUT_MS;
    return summary;
  };
  return Promise.race([earlySummary, runQuery()]);
}
