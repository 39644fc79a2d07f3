// A cosignature does not cover values. So a write with a value is confirmed only once 2f + 1 aggregators have also signed for it, or once it is saved.
import { runDetached, type Scope } from "../concurrency/scope.js";
import { ZERO_HASH } from "../protocol/bytes.js";
import { check, getElement, isFulfilled } from "../protocol/check.js";
import { decode, encode } from "../protocol/codec.js";
import type { Endpoint } from "../protocol/configuration.js";
import { Cosigners, ValueConfirmation } from "../protocol/confirmation.js";
import { TreeHead } from "../protocol/merkle.js";
import { type Network, RELAY_TIMEOUT_MS } from "./network.js";
import { DEFAULT_TIMEOUT_MS } from "./options.js";
import type { Call } from "./policy.js";
import { UnconfirmedError, UnknownOutcomeError, type WriteReceipt, type WriteStatus } from "./results.js";
import type { Tracker } from "./tracker.js";

/** Bounds of the backoff between two rounds of queries. */
const MIN_RETRY_DELAY_MS = 50;
const MAX_RETRY_DELAY_MS = 2000;
/** Ends the queries unless the policy is "require". */
const OPTIONAL_ROUND_COUNT = 3;

/** Throws unless `relay` returns a valid confirmation of the values under `head`. */
async function queryRelay(network: Network, scope: Scope, relay: Endpoint, head: TreeHead): Promise<void> {
  const confirmation = decode(ValueConfirmation, await network.nodes.callNode(scope, relay, "/v1/relay/values", encode(TreeHead, head)));
  await network.waitForRecentStatus(scope);
  await network.resolveConfiguration(scope, confirmation.configurationSequence);
  const configuration = network.findTrustedConfiguration(confirmation.configurationSequence);
  check(configuration, "value confirmation has no trusted configuration");
  await new Cosigners(network.genesis.id, network.log, configuration).verifyValues(head, confirmation);
}

/**
 * Reports whether the values under `head` are confirmed within `roundCount` rounds. Each asks the provider, and then another aggregator.
 * A slow query stays open beside the later ones, because the round trip may exceed its estimate.
 */
async function queryValues(network: Network, parent: Scope, { log, head }: WriteReceipt, roundCount: number): Promise<boolean> {
  const { nodes } = network;
  let isConfirmed = false;
  const runRounds = async (scope: Scope) => {
    for (let round = 0; round < roundCount; round++) {
      if (round > 0) await scope.sleep(Math.min(MIN_RETRY_DELAY_MS * 2 ** (round - 1), MAX_RETRY_DELAY_MS));
      if (log !== network.log.id) continue;
      const members = nodes.orderEndpoints(network.getCosigners().group);
      for (const relay of [nodes.getCurrentServer(network.provider), getElement(members, round % members.length)]) {
        const query = scope
          .run((child) => queryRelay(network, child, relay, head), { timeoutMs: DEFAULT_TIMEOUT_MS })
          .then(() => {
            isConfirmed = true;
            scope.cancel(new Error("the values are confirmed"));
          });
        runDetached(query);
        await isFulfilled(scope.run((hedge) => hedge.wait(query), { timeoutMs: nodes.roundTrip.extendTimeout(RELAY_TIMEOUT_MS) }));
      }
    }
  };
  await isFulfilled(parent.run(runRounds));
  return isConfirmed;
}

/** Takes a `status` whose `confirmed` covers only its entry, and makes that cover its value too. Under the policy "require", it throws otherwise. */
export async function confirmValue(network: Network, tracker: Tracker, { scope, policy }: Call, status: WriteStatus): Promise<WriteStatus> {
  const { confirmed, state, valueHash, receipt } = status;
  if (!confirmed || state !== "receipted" || valueHash === ZERO_HASH || !receipt) return status;
  if (policy !== "require") return { ...status, confirmed: await queryValues(network, scope, receipt, OPTIONAL_ROUND_COUNT) };
  try {
    // The nodes of earlier releases answer no value query.
    const latest = await scope.run((race) =>
      Promise.race([
        queryValues(network, race, receipt, Infinity).then((isConfirmed) => {
          check(isConfirmed, "the call has ended");
          return status;
        }),
        tracker.waitForState(race, status, "saved"),
      ]),
    );
    return { ...latest, confirmed };
  } catch (error) {
    const detail = "no quorum of aggregators has shown that it has the value";
    throw new UnknownOutcomeError({ ...status, confirmed: false }, new UnconfirmedError("unconfirmed", detail, { cause: error }));
  }
}
