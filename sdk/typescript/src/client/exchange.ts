import type { Scope } from "../concurrency/scope.js";
import { Semaphore } from "../concurrency/semaphore.js";
import { hasCode, TallyrodError } from "../errors.js";
import { describeError, isFulfilled, tryCall } from "../protocol/check.js";
import { type Codec, decode } from "../protocol/codec.js";
import { type Confirmation, getMinReadSize, withConfirmation } from "../protocol/confirmation.js";
import type { Endpoint } from "../protocol/configuration.js";
import { Checkpoint, type Log } from "../protocol/log.js";
import { type Frontier, ProvenRanges } from "../protocol/merkle.js";
import { type Observation, verifyObservation } from "../protocol/observation.js";
import { MAX_VIEWS, ReadResponse, type Receipt, type View } from "../protocol/receipt.js";
import { Reader } from "../protocol/stream.js";
import type { AttemptHook, ServerRequest } from "../routing/nodes.js";
import { getRetryAfterMs } from "../routing/status-error.js";
import type { Confirmer, PendingView } from "./confirmer.js";
import type { Context } from "./context.js";
import { EdgeFinder } from "./edges.js";
import { RECONFIGURED, retryIfReconfigured } from "./network.js";
import type { Call, PolicyEnforcer } from "./policy.js";
import { UnconfirmedError } from "./results.js";
import {
  acceptCheckpoint,
  isBacklogged,
  keepReceipt,
  type KeptReceipt,
  pruneConfirmedViews,
  recordRejection,
  type Session,
} from "./session.js";
import { REFUSED } from "./status-checker.js";
import { SeenVersions } from "./versions.js";

/** How long all servers may fail before the client looks for a new configuration. */
const SERVER_OUTAGE_MS = 1500;
/** How long a call waits for the successor of a retired log. */
const SUCCESSOR_TIMEOUT_MS = 10_000;
/** How long a confirmation by an unknown configuration waits for the validators, before its view goes to the aggregators. */
const UNKNOWN_COSIGNERS_TIMEOUT_MS = 1000;

/** One request to the server, and what to do with its receipt. A function that runs in a transaction may run again if another tab intervenes. */
export interface Exchange<Response extends Receipt> extends AttemptHook {
  kind: "read" | "write";
  request: Uint8Array<ArrayBuffer>;
  /** The URLs of replicas to try last. */
  avoidedUrls?: string[];
  /** The keys of a read. */
  queriedKeys?: string[];
  /** Is that of {@link ServerRequest}. */
  recordCount?: number;
  verify(log: Log, response: Response): Promise<Frontier>;
  /** Returns what the response shows about its keys. */
  observe(response: Response): Observation[];
  /** Runs in the transaction that stores the verified checkpoint. */
  onValid?(response: Response, session: Session): void;
  /** Runs after that transaction, before any wait for a confirmation. */
  onStored?(response: Response, log: Log, hasConfirmation: boolean): Promise<void>;
}

/** A response that the call's policy lets the application see. */
export interface ExchangeResult<Response> {
  response: Response;
  isConfirmed: boolean;
  server: Endpoint;
  log: Log;
}

/** Returns the checkpoint with which a response starts, if the server of `log` has signed it. */
async function findSignedCheckpoint(log: Log, encoded: Uint8Array): Promise<Checkpoint | undefined> {
  const stated = tryCall(() => Checkpoint.read(new Reader(encoded)));
  return stated && (await isFulfilled(log.verifyCheckpoint(stated))) ? stated : undefined;
}

/** Runs verified exchanges with the server. A response reaches the caller only once its checkpoint is durable. */
export class Exchanger {
  /** One request can link at most so many concurrent views. */
  readonly #slots = new Semaphore(MAX_VIEWS);
  /** Keeps the reads of a burst of writes out of the queue for `#slots`. No write would otherwise be sent before the last of them. */
  readonly #versionReadSlots = new Semaphore(MAX_VIEWS);
  /** A refused write keeps its slot through its retries, so writes leave two of `#slots` to the reads. */
  readonly #writeSlots = new Semaphore(MAX_VIEWS - 2);
  readonly #edgeFinder: EdgeFinder;

  constructor(
    readonly context: Context,
    private readonly confirmer: Confirmer,
    private readonly enforcer: PolicyEnforcer,
    private readonly onUnattested: () => void,
  ) {
    this.#edgeFinder = new EdgeFinder(context);
  }

  /** Returns the error with which the client fails closed, if it does. */
  findViolation({ violation }: Session): TallyrodError | undefined {
    if (!violation || this.context.options.continueAfterViolation) return undefined;
    return new TallyrodError("violation", `the server violated the protocol: ${violation}`);
  }

  /** Returns the session, or throws the reason why the client must not operate. */
  async loadSession(scope: Scope): Promise<Session> {
    const { state, network } = this.context;
    let { session } = await scope.wait(state.load());
    if (!this.#isUsable(session)) {
      // A conviction is stored here, or a restarted client would read from the convicted server.
      await scope.wait(state.update(() => undefined));
      // A successor log ends the refusal. If the validators do not answer, it stands.
      await isFulfilled(scope.wait(network.checkStatus()));
      if (!this.findViolation(session)) await this.#waitForSuccessor(scope);
      if (session.log !== network.log.id) ({ session } = await scope.wait(state.load()));
    }
    const violation = this.findViolation(session);
    if (violation) throw violation;
    if (isBacklogged(session))
      throw new TallyrodError("outbox_full", `${session.operations.size} operations and their views are not attested`);
    return session;
  }

  /** Runs the exchange that `prepare` builds for the current views and their log. */
  run<Response extends Receipt>(
    call: Call,
    responseCodec: Codec<Response>,
    prepare: (views: View[], log: Log) => Exchange<Response>,
  ): Promise<ExchangeResult<Response>> {
    return retryIfReconfigured(async () => {
      if (call.policy === "require" && !call.isWrite && this.confirmer.areReadsPaused) await this.#waitForReports(call.scope);
      // A call that waits for its confirmation holds no slot.
      const startInSlot = () => this.#slots.run(() => this.#startExchange(call, responseCodec, prepare), call.scope);
      const start = call.isWrite ? () => this.#writeSlots.run(startInSlot, call.scope) : startInSlot;
      const isVersionRead = call.isWrite && (responseCodec as Codec<unknown>) === ReadResponse;
      const finish = await (isVersionRead ? this.#versionReadSlots.run(start, call.scope) : start());
      return finish();
    });
  }

  async #waitForReports(scope: Scope): Promise<void> {
    await this.loadSession(scope);
    await this.confirmer.waitForReads(scope).catch((error: unknown) => {
      if (!hasCode(error, "unavailable")) throw error;
      throw new UnconfirmedError("unconfirmed", "reads pause because an earlier response is not confirmed", {
        cause: error,
      });
    });
  }

  #isUsable(session: Session): boolean {
    return this.context.options.continueAfterViolation === true || !(session.violation || this.context.network.isRetired);
  }

  async #waitForSuccessor(parent: Scope): Promise<void> {
    const { network } = this.context;
    const pollStatus = async (scope: Scope) => {
      while (network.isRetired) {
        await scope.sleep(network.genesis.ledger.blockIntervalMs);
        await isFulfilled(scope.wait(network.checkStatus()));
      }
    };
    await isFulfilled(parent.run(pollStatus, { timeoutMs: SUCCESSOR_TIMEOUT_MS }));
    if (network.isRetired) throw new UnconfirmedError("retired", "the owner has retired the log, and it has no successor yet");
  }

  /** Sends the request and stores the view of its response. The returned function completes the exchange. */
  async #startExchange<Response extends Receipt>(
    call: Call,
    responseCodec: Codec<Response>,
    prepare: (views: View[], log: Log) => Exchange<Response>,
  ): Promise<() => Promise<ExchangeResult<Response>>> {
    const { confirmer, enforcer } = this;
    const { network } = this.context;
    const session = await this.loadSession(call.scope);
    const { log, configuration } = network;
    if (log.id !== session.log) throw RECONFIGURED;
    const views = session.views.slice(-MAX_VIEWS);
    const exchange = prepare(views, log);
    const versions = new SeenVersions(this.context.state.store, log.id);
    await call.scope.wait(versions.loadRecords(exchange.queriedKeys ?? []));
    // No stale read may reach the application without its evidence.
    const { hasReceiptCapacity } = confirmer;
    if (!hasReceiptCapacity && !session.violation) call = { ...call, policy: "require" };
    const isEstablished = enforcer.isEstablished(call);
    const requestsConfirmation = call.policy !== "background" || !isEstablished;
    const onEnd = enforcer.startRequest(exchange.kind === "read");
    const route = `/v1/${requestsConfirmation ? "confirmed-" : ""}${exchange.kind}`;
    const { encoded, server } = await this.#fetchSignedResponse(call.scope, log, {
      ...exchange,
      route,
      isWrite: exchange.kind === "write",
      servesWrite: call.isWrite,
    });

    let decoded: (Response & { confirmation?: Confirmation | undefined }) | undefined;
    let frontier: Frontier;
    let observations: Observation[];
    try {
      decoded = decode<Response>(requestsConfirmation ? withConfirmation(responseCodec) : responseCodec, encoded);
      frontier = await exchange.verify(log, decoded);
      observations = exchange.observe(decoded);
      // After a violation, the stored records may be from another branch.
      if (!session.violation) for (const { key, state } of observations) versions.checkRecord(key, state?.record);
    } catch (error) {
      network.nodes.rejectServer(server);
      await call.scope.wait(this.#recordRejection(log, encoded, decoded, decoded && hasReceiptCapacity ? exchange.observe(decoded) : []));
      await isFulfilled(call.scope.wait(network.checkStatusAfterFailure()));
      if (network.configuration !== configuration) throw RECONFIGURED;
      throw new TallyrodError("rejected", `response was rejected: ${describeError(error)}`, { cause: error });
    }
    this.#edgeFinder.recordResponse(server);
    const response = decoded;
    const { checkpoint, confirmation } = response;
    const hasConfirmation = await this.#isConfirmed(call, frontier, confirmation);
    const storeView = async (): Promise<{ isReturned: boolean; view?: PendingView }> => {
      const { result, receipts } = await this.#updateSession(log, hasConfirmation || !hasReceiptCapacity ? [] : observations, (current) => {
        acceptCheckpoint(current, views, checkpoint, frontier);
        pruneConfirmedViews(current, (view) => confirmer.isConfirmed(view));
        exchange.onValid?.(response, current);
        const isAwaited =
          !hasConfirmation && enforcer.mustWait(call, isEstablished && enforcer.isEstablished(call), current.violation !== "");
        return { isAwaited, isReturned: !isAwaited && this.#isUsable(current) };
      });
      const prefixes = views.map((view) => view.checkpoint);
      if (!hasConfirmation)
        return {
          ...result,
          view: confirmer.addView(
            { log: log.id, checkpoint, receipts, onEnd, isAwaited: result.isAwaited, isRequired: call.policy === "require" },
            prefixes,
            requestsConfirmation,
          ),
        };
      confirmer.reporter.recordProviderConfirmation();
      confirmer.confirmViews(checkpoint, prefixes);
      onEnd();
      return result;
    };
    const { isReturned, view } = await call.scope.wait(storeView());
    return async () => {
      if (exchange.onStored) await call.scope.wait(exchange.onStored(response, log, hasConfirmation));
      await call.scope.wait(versions.saveRecords(observations.flatMap(({ entry, state }) => entry.write ?? state?.record ?? [])));
      if (!isReturned && !view?.isAwaited) throw RECONFIGURED; // the next attempt looks for a successor, and fails without one
      const isConfirmed = !isReturned && view ? await this.#recheckSession(call, log, enforcer.waitForView(call, view)) : hasConfirmation;
      // A smaller view may lack a forced deletion that was overdue when the read started, so the read is repeated.
      const minReadSize =
        hasConfirmation && confirmation ? getMinReadSize(confirmation) : Math.max(log.minReadSize, network.log.minReadSize);
      if (isConfirmed && !call.isWrite && checkpoint.size < minReadSize) throw RECONFIGURED;
      return { response, isConfirmed, server, log };
    };
  }

  /** Waits for `outcome`, which a violation, a retirement or a successor overrides. */
  async #recheckSession({ scope }: Call, log: Log, outcome: Promise<boolean>): Promise<boolean> {
    if (!(await isFulfilled(outcome)) && scope.signal.aborted) return outcome;
    const { state, network } = this.context;
    // An update stores the verdict.
    const { session } = await scope.wait(network.isUnverified ? state.update((current) => current) : state.load());
    if (session.log !== log.id || !this.#isUsable(session)) throw RECONFIGURED;
    return outcome;
  }

  /** The status check may replace the configuration under which `confirmation` is valid. */
  async #isConfirmed(call: Call, frontier: Frontier, confirmation: Confirmation | undefined): Promise<boolean> {
    const { network } = this.context;
    if (!confirmation) return false;
    // A provider must not delay the report of a view with a confirmation that is invalid or names an unknown configuration.
    if (network.isStatusExpired) {
      const mayBeValid =
        confirmation.configurationSequence > network.configuration.sequence
          ? isFulfilled(call.scope.run((scope) => network.waitForRecentStatus(scope), { timeoutMs: UNKNOWN_COSIGNERS_TIMEOUT_MS }))
          : network.isConfirmed(frontier, confirmation);
      if (!(await mayBeValid)) return false;
    }
    try {
      await network.waitForRecentStatus(call.scope);
    } catch (error) {
      if (error === REFUSED) return false; // The view must still be stored and reported.
      throw error;
    }
    await network.resolveConfiguration(call.scope, confirmation.configurationSequence);
    return network.isConfirmed(frontier, confirmation);
  }

  /** Returns an answer without the signature of `log`, such as a proxy's maintenance page, only once no other replica is left. */
  async #fetchSignedResponse(scope: Scope, log: Log, request: ServerRequest): Promise<{ encoded: Uint8Array; server: Endpoint }> {
    if (log.id !== this.context.network.log.id) throw RECONFIGURED; // the request names views of `log`
    const answer = await this.#callServer(scope, request);
    const { excludedUrls = [] } = request;
    if (excludedUrls.includes(answer.server.url) || (await findSignedCheckpoint(log, answer.encoded))) return answer;
    this.context.network.nodes.rejectServer(answer.server);
    return this.#fetchSignedResponse(scope, log, { ...request, excludedUrls: [...excludedUrls, answer.server.url] });
  }

  #callServer(parent: Scope, request: ServerRequest): Promise<{ encoded: Uint8Array; server: Endpoint }> {
    const { network } = this.context;
    return parent.run((scope) => {
      network.watchConfigurations(scope, network.nodes.roundTrip.extendTimeout(SERVER_OUTAGE_MS));
      return network.nodes.callServer(scope, network.provider, request).catch(async (error: unknown) => {
        // Replaced servers may refuse at once. Only a read that the client has shed ends with a retry time.
        if (!scope.signal.aborted && !getRetryAfterMs(error)) await isFulfilled(scope.wait(network.checkStatusAfterFailure()));
        throw scope.signal.reason === RECONFIGURED ? RECONFIGURED : error;
      });
    });
  }

  /** Counts a response that failed verification, and keeps whatever the server signed in it. */
  async #recordRejection(log: Log, encoded: Uint8Array, receipt: Receipt | undefined, observations: Observation[]): Promise<void> {
    const checkpoint = await findSignedCheckpoint(log, encoded);
    // A successor may answer at the same address, and that is no rejection.
    if (!checkpoint) await this.context.network.checkStatusAfterFailure();
    const proven = receipt && tryCall(() => new ProvenRanges(receipt.proof, receipt.checkpoint));
    const isValid = await Promise.all(observations.map((observation) => isFulfilled(verifyObservation(log, observation))));
    const validObservations = observations.filter((_, index) => isValid[index]);
    const { receipts } = await this.#updateSession(log, validObservations, (session) => recordRejection(session, checkpoint, proven));
    const onEnd = (error?: TallyrodError) => error && this.enforcer.endSession();
    if (checkpoint) this.confirmer.addView({ log: log.id, checkpoint, receipts, onEnd, isAwaited: true }, []);
  }

  /** Applies a response of `log`, unless it can no longer be attested because the client has closed or moved on. */
  async #updateSession<Result>(
    log: Log,
    observations: Observation[],
    apply: (session: Session) => Result,
  ): Promise<{ result: Result; receipts: KeptReceipt[] }> {
    const { state, scope, options } = this.context;
    const outcome = await state.update(({ session }, changes) => {
      if (scope.signal.aborted || session.log !== log.id) return undefined;
      const receipts =
        (options.uploadReceipts ?? true) ? observations.map((observation) => keepReceipt(session, changes, observation)) : [];
      return { result: apply(session), receipts };
    });
    if (!outcome) throw scope.signal.aborted ? (scope.signal.reason as Error) : RECONFIGURED;
    this.onUnattested();
    return outcome;
  }
}
