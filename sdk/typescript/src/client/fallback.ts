import { runDetached, Scope } from "../concurrency/scope.js";
import { shareCall } from "../concurrency/shared-call.js";
import { hasCode, TallyrodError } from "../errors.js";
import { describeError, getElement, isFulfilled } from "../protocol/check.js";
import { MAX_READ_KEYS } from "../protocol/observation.js";
import { ANY_VERSION, type KeyQuery } from "../protocol/receipt.js";
import { getHttpStatus, TOO_LARGE_STATUS } from "../routing/status-error.js";
import type { Context } from "./context.js";
import type { Exchanger } from "./exchange.js";
import { type DownloadBudget, readFromMembers } from "./member-read.js";
import { type Call, selectPolicy } from "./policy.js";
import { readItems, readKeys } from "./read.js";
import { DeletionPendingError, type Item } from "./results.js";

/** A read that has lasted this long starts a probe of the provider, and so does a read during an outage, at this interval. */
const PROBE_DELAY_MS = 500;
const PROBE_TIMEOUT_MS = 1000;
/** A read that has lasted this long, besides its round trips, also goes to the aggregators. A provider may answer every probe and withhold or pad the value. */
const MEMBER_HEDGE_DELAY_MS = 2000;
/** Bounds the round trips that extend those times, because the provider can inflate their estimate. */
const MAX_EXTENSION_MS = 1000;
const RETRY_INTERVAL_MS = 100;

/** Makes one attempt of a read at the aggregators. */
type AskMembers = (scope: Scope) => Promise<Item[]>;

function isFinal(memberError: unknown): boolean {
  return memberError instanceof DeletionPendingError || getHttpStatus(memberError) === TOO_LARGE_STATUS;
}

/** Reads from the aggregators while the provider fails. A probe reads a record without its value, so a long download is no outage. */
export class FallbackReader {
  /** Is canceled with the probe's error during an outage. */
  #availability = new Scope();
  #probedKey = "";
  /** Selects among the configuration in force and the scheduled ones, since a status does not show which has taken over. */
  #failureCount = 0;
  readonly #probeProvider = shareCall(() => this.#runProbe(), PROBE_DELAY_MS);

  constructor(
    private readonly context: Context,
    private readonly exchanger: Exchanger,
  ) {}

  /** Is {@link readItems} with the fallback. */
  async read(call: Call, queries: KeyQuery[]): Promise<Item[]> {
    const { scope } = call;
    const startProbe = () => {
      this.#probedKey = getElement(queries, 0).key;
      void this.#probeProvider();
    };
    const isAborted = () => scope.signal.aborted;
    const budget: DownloadBudget = {};
    const askMembers = (parent: Scope) => this.#readFromMembers(parent, queries, budget);
    let memberError: unknown;
    for (;;) {
      let providerError: unknown;
      try {
        return await this.#readUntilOutage(call, queries, startProbe, askMembers);
      } catch (error) {
        // No answer of the provider is final, except that the caller splits a large read for which it names a size limit.
        const isSplit = getHttpStatus(error) === TOO_LARGE_STATUS && queries.length > MAX_READ_KEYS;
        if (isAborted() || isSplit || hasCode(error, "invalid")) throw error;
        providerError = error;
      }
      startProbe();
      try {
        return await askMembers(scope);
      } catch (error) {
        if (isFinal(error)) throw error;
        // An attempt that the deadline has ended says less than the previous one.
        memberError = isAborted() ? (memberError ?? error) : error;
        await scope.sleep(RETRY_INTERVAL_MS).catch((reason: unknown) => {
          if (!hasCode(reason, "unavailable")) throw reason;
          const message = `${describeError(providerError)}; the fallback failed too: ${describeError(memberError)}`;
          throw new TallyrodError("unavailable", message, { cause: providerError });
        });
      }
    }
  }

  async #readFromMembers(scope: Scope, queries: KeyQuery[], budget: DownloadBudget): Promise<Item[]> {
    const { network } = this.context;
    const configurations = network.listConfigurations(network.log.id);
    const failureCount = this.#failureCount;
    try {
      return await readFromMembers(network, scope, getElement(configurations, failureCount % configurations.length), queries, budget);
    } catch (error) {
      if (!isFinal(error) && !scope.signal.aborted) this.#failureCount = failureCount + 1;
      throw error;
    }
  }

  /** Reads from the aggregators at intervals, until that succeeds or `scope` ends. */
  async #hedgeRead(scope: Scope, askMembers: AskMembers, onItems: (items: Item[]) => void): Promise<void> {
    do await scope.sleep(this.context.network.nodes.roundTrip.extendTimeout(MEMBER_HEDGE_DELAY_MS, MAX_EXTENSION_MS));
    while (!(await isFulfilled(askMembers(scope).then(onItems))));
  }

  #readUntilOutage(call: Call, queries: KeyQuery[], startProbe: () => void, askMembers: AskMembers): Promise<Item[]> {
    const availability = this.#availability;
    availability.signal.throwIfAborted();
    return call.scope.run((scope) => {
      const repeatProbes = async () => {
        for (; ; startProbe()) await scope.sleep(PROBE_DELAY_MS);
      };
      runDetached(repeatProbes());
      const hedged = new Promise<Item[]>((resolve) => runDetached(this.#hedgeRead(scope, askMembers, resolve)));
      return availability.wait(Promise.race([readItems(this.exchanger, { ...call, scope }, queries), hedged]));
    });
  }

  async #runProbe(): Promise<void> {
    const { network, options, scope: parent } = this.context;
    const queries = [{ key: this.#probedKey, knownVersion: ANY_VERSION }];
    const { roundTrip } = network.nodes;
    // Only a probe that may end an outage has the time of a new connection.
    const maxExtensionMs = this.#availability.signal.aborted ? Infinity : Math.max(MAX_EXTENSION_MS, roundTrip.estimateMs);
    try {
      await parent.run((scope) => readKeys(this.exchanger, { scope, policy: selectPolicy(options), isWrite: false }, queries), {
        timeoutMs: roundTrip.extendTimeout(PROBE_TIMEOUT_MS, maxExtensionMs),
      });
      if (this.#availability.signal.aborted) this.#availability = new Scope();
    } catch (error) {
      this.#availability.cancel(new TallyrodError("unavailable", `the provider fails: ${describeError(error)}`, { cause: error }));
    }
  }
}
