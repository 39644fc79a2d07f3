import type { Scope } from "../concurrency/scope.js";
import { hasCode, TallyrodError } from "../errors.js";
import type { Confirmer, PendingView } from "./confirmer.js";
import type { Context } from "./context.js";
import { type ClientOptions, CONFIRMATION_POLICIES, type ConfirmationPolicy, DEFAULT_CONFIRMATION } from "./options.js";
import { UnconfirmedError } from "./results.js";

/** One call of the application, or one piece of background work. */
export interface Call {
  scope: Scope;
  policy: ConfirmationPolicy;
  /** Is also set for the reads that serve a write. */
  isWrite: boolean;
  /** Under "require", the call fails when its confirmation steps end, because other work waits for it. */
  omitsRetries?: boolean;
  /** Has the same effect from when it aborts. */
  retryStop?: AbortSignal;
}

/** Returns `callPolicy`, the client's policy or the default, or throws `invalid`. */
export function selectPolicy(options: ClientOptions, callPolicy?: ConfirmationPolicy): ConfirmationPolicy {
  const policy = callPolicy ?? options.confirmation ?? (options.continueAfterViolation ? "wait" : DEFAULT_CONFIRMATION);
  if (CONFIRMATION_POLICIES.includes(policy)) return policy;
  throw new TallyrodError("invalid", `confirmation is ${JSON.stringify(policy)}; expected one of ${CONFIRMATION_POLICIES.join(", ")}`);
}

/** Decides whether a call waits for the confirmation of its view. Until a session is established, calls wait under every policy. */
export class PolicyEnforcer {
  /**
   * When the steps last ended without an error for a response with a nonce, and for any response. Only the first shows that
   * the log is valid now. The object is replaced for each session. The wall clock advances while a device sleeps.
   */
  #establishedAt = { reads: -Infinity, writes: -Infinity };
  /** The configuration, of the current log, under which the session runs. The session ends with it. */
  #sessionSequence = 0;

  constructor(
    private readonly context: Context,
    private readonly confirmer: Confirmer,
  ) {}

  /** Makes the next call the first of a session. */
  endSession(): void {
    this.#establishedAt = { reads: -Infinity, writes: -Infinity };
  }

  /** Reports whether a request of `call` that starts now may return before its steps have ended. */
  isEstablished({ isWrite }: Call): boolean {
    const { network } = this.context;
    if (!network.findTrustedConfiguration(this.#sessionSequence)) {
      this.#sessionSequence = network.getCosigners().sequence;
      this.endSession();
    }
    return Math.abs(Date.now() - this.#establishedAt[isWrite ? "writes" : "reads"]) < network.epochMs;
  }

  /** Starts a request. It returns the function to call when the steps for its response end. */
  startRequest(hasNonce: boolean): (error?: TallyrodError) => void {
    this.context.network.prefetchStatus();
    const establishedAt = this.#establishedAt;
    return (error) => {
      if (error) return this.endSession();
      establishedAt.writes = Date.now();
      if (hasNonce) establishedAt.reads = Date.now();
    };
  }

  /** Reports whether `call` waits until the steps for its unconfirmed view have ended. After a violation no aggregator would cosign. */
  mustWait({ policy }: Call, isEstablished: boolean, hasViolation: boolean): boolean {
    return policy === "require" || (!hasViolation && (!isEstablished || (policy === "wait" && !this.confirmer.lacksQuorum)));
  }

  /** Returns whether `view` is confirmed once its steps have ended, or throws if `call` must not return its result. */
  async waitForView({ scope, policy, isWrite, omitsRetries, retryStop }: Call, view: PendingView): Promise<boolean> {
    let failure: TallyrodError | undefined;
    try {
      await this.confirmer.changes.waitUntil(scope, () => view.step === "ended" || view.step === "confirmed");
      const reason = view.error instanceof UnconfirmedError && view.error.reason;
      if (!(isWrite && reason === "unverified")) failure = view.error;
      if (policy === "require" && !omitsRetries && (!failure || reason === "unconfirmed"))
        await scope.run((retrying) => this.confirmer.retryView(retrying, view), { signal: retryStop });
    } catch (error) {
      throw hasCode(error, "unavailable") ? (failure ?? new UnconfirmedError("unconfirmed", error.message, { cause: error.cause })) : error;
    }
    if (view.step === "confirmed") return true;
    if (failure) throw failure;
    if (policy === "require") throw new UnconfirmedError("unconfirmed", 'the confirmation policy is "require"');
    return false;
  }
}
