import type { Scope } from "../concurrency/scope.js";
import { Semaphore } from "../concurrency/semaphore.js";
import { TallyrodError } from "../errors.js";
import { describeError, isFulfilled, tryCall } from "../protocol/check.js";
import { type Codec, decode } from "../protocol/codec.js";
import { Checkpoint, type Log } from "../protocol/log.js";
import { type Frontier, ProvenRanges } from "../protocol/merkle.js";
import { type Observation, verifyObservation } from "../protocol/observation.js";
import { MAX_VIEWS, type Receipt, type View } from "../protocol/receipt.js";
import { Reader } from "../protocol/stream.js";
import type { Changes } from "../store/store.js";
import type { Context } from "./context.js";
import { RECONFIGURED, retryIfReconfigured } from "./network.js";
import { acceptCheckpoint, isBacklogged, keepReceipt, recordRejection, type Session } from "./session.js";

/** How long all servers may fail before the client looks for a new configuration. */
const SERVER_OUTAGE_MS = 1500;

/** One request to the server, and what to do with its receipt. */
export interface Exchange<Response extends Receipt, Result> {
  route: string;
  request: Uint8Array<ArrayBuffer>;
  verify(log: Log, response: Response): Promise<Frontier>;
  /** Returns what the response shows about its keys. */
  observe(response: Response): Observation[];
  /** Runs in the transaction that stores the verified checkpoint. */
  record(response: Response, session: Session, changes: Changes): Result;
}

/** Runs verified exchanges with the server. A response reaches the caller only once its checkpoint is durable. */
export class Exchanger {
  /** One request can link at most so many concurrent views. */
  readonly #slots = new Semaphore(MAX_VIEWS);

  constructor(
    private readonly context: Context,
    private readonly onUnattested: () => void,
  ) {}

  /** Returns the error with which the client fails closed, if it does. */
  findViolation({ violation }: Session): TallyrodError | undefined {
    if (!violation || this.context.options.continueAfterViolation) return undefined;
    return new TallyrodError("violation", `the server violated the protocol: ${violation}`);
  }

  /** Returns the session, or throws the reason why the client must not operate. */
  async loadSession(scope: Scope): Promise<Session> {
    const { state, network } = this.context;
    let { session } = await state.load();
    if (this.findViolation(session)) {
      // A conviction is stored here, or a restarted client would read from the convicted server.
      await state.update(() => undefined);
      // A successor log ends the refusal. If the validators do not answer, it stands.
      await isFulfilled(scope.wait(network.refreshState()));
      ({ session } = await state.load());
    }
    const violation = this.findViolation(session);
    if (violation) throw violation;
    if (isBacklogged(session))
      throw new TallyrodError("outbox_full", `${session.operations.size} operations and their views are not attested`);
    return session;
  }

  /** Runs the exchange that `prepare` builds for the current views. */
  run<Response extends Receipt, Result>(
    scope: Scope,
    responseCodec: Codec<Response>,
    prepare: (views: View[]) => Exchange<Response, Result>,
  ): Promise<Result> {
    return this.#slots.run(() => retryIfReconfigured(() => this.#tryExchange(scope, responseCodec, prepare)), scope);
  }

  async #tryExchange<Response extends Receipt, Result>(
    scope: Scope,
    responseCodec: Codec<Response>,
    prepare: (views: View[]) => Exchange<Response, Result>,
  ): Promise<Result> {
    const session = await this.loadSession(scope);
    const { log } = this.context.network;
    if (log.id !== session.log) throw RECONFIGURED;
    const views = session.views.slice(-MAX_VIEWS);
    const exchange = prepare(views);
    const encoded = await this.#callServer(scope, exchange);
    let response: Response | undefined;
    let frontier: Frontier;
    try {
      response = decode(responseCodec, encoded);
      frontier = await exchange.verify(log, response);
    } catch (error) {
      throw await this.#rejectResponse(log, encoded, response, response ? exchange.observe(response) : [], error);
    }
    const receipt = response;
    return this.#updateSession(log, exchange.observe(receipt), (current, changes) => {
      acceptCheckpoint(current, views, receipt.checkpoint, frontier);
      return exchange.record(receipt, current, changes);
    });
  }

  /** Returns the first response of any replica. */
  #callServer(parent: Scope, { route, request }: Pick<Exchange<Receipt, unknown>, "route" | "request">): Promise<Uint8Array> {
    const { network } = this.context;
    const { configuration, nodes } = network;
    return parent.run((scope) => {
      network.watchConfigurations(scope, SERVER_OUTAGE_MS);
      return nodes.callAny(scope, {
        endpoints: nodes.rotateEndpoints(configuration.servers),
        route,
        request,
        parse: (response) => response,
        isRefusalFinal: true,
      });
    });
  }

  /** Counts a response that failed with `cause`, keeps whatever the server signed in it, and returns the operation's error. */
  async #rejectResponse(
    log: Log,
    encoded: Uint8Array,
    receipt: Receipt | undefined,
    observations: Observation[],
    cause: unknown,
  ): Promise<TallyrodError> {
    const checkpoint = tryCall(() => Checkpoint.read(new Reader(encoded)));
    const isSigned = checkpoint && (await isFulfilled(log.verifyCheckpoint(checkpoint)));
    const proven = receipt && tryCall(() => new ProvenRanges(receipt.proof, receipt.checkpoint));
    const isValid = await Promise.all(observations.map((observation) => isFulfilled(verifyObservation(log, observation))));
    const validObservations = observations.filter((_, index) => isValid[index]);
    await this.#updateSession(log, validObservations, (session) => recordRejection(session, isSigned ? checkpoint : undefined, proven));
    return new TallyrodError("rejected", `response was rejected: ${describeError(cause)}`, { cause });
  }

  /** Applies a response of `log`, unless it can no longer be attested because the client has closed or moved on. */
  async #updateSession<Result>(
    log: Log,
    observations: Observation[],
    apply: (session: Session, changes: Changes) => Result,
  ): Promise<Result> {
    const { state, scope, options } = this.context;
    const outcome = await state.update(({ session }, changes) => {
      if (scope.signal.aborted || session.log !== log.id) return undefined;
      if (options.uploadReceipts ?? true) for (const observation of observations) keepReceipt(session, changes, observation);
      return { result: apply(session, changes) };
    });
    if (!outcome) throw scope.signal.aborted ? (scope.signal.reason as Error) : RECONFIGURED;
    this.onUnattested();
    return outcome.result;
  }
}
