import { Batcher } from "../concurrency/batcher.js";
import { runDetached } from "../concurrency/scope.js";
import { createInvalidError, TallyrodError } from "../errors.js";
import { generateRandomHex, type Hex } from "../protocol/bytes.js";
import { type Codec, decode, encode } from "../protocol/codec.js";
import type { Changes, Store } from "../store/store.js";
import { type Network, NetworkFacts } from "./network.js";
import { createSession, sealSession, State } from "./session.js";

const STATE_KEY = "state";
const NETWORK_KEY = "network";

/** Modifies `state`, and adds other keys to `changes`. It must not throw, because it shares a transaction, and it may run more than once. */
type Transition<T> = (state: State, changes: Changes) => T;

/** Decodes the stored value of `key`, or fails with `invalid`. */
export function decodeStored<T>(codec: Codec<T>, key: string, value: Uint8Array): T {
  try {
    return decode(codec, value);
  } catch (error) {
    throw createInvalidError(`stored value ${JSON.stringify(key)}`, error);
  }
}

/**
 * The state in a store. Every use reads it again, because another tab may have changed it.
 * Updates that arrive while a transaction runs share the next one.
 */
export class SharedState {
  /** The encoded state of this client's last update. It stands in for a stored state that the browser has evicted. */
  #lastWritten: Uint8Array;
  /** Makes the client fail closed before the store has it, and also if the store fails. */
  #violation: { log: Hex; reason: string } | undefined;
  readonly #batcher = new Batcher<Transition<void>>((transitions) => this.#commitTransitions(transitions));

  constructor(
    readonly store: Store,
    private readonly network: Network,
  ) {
    const session = createSession(network.log.id, 0);
    this.#lastWritten = encode(State, {
      ledger: network.genesis.id,
      seed: generateRandomHex(32),
      configurations: [],
      session,
      attestations: [],
    });
    // Every update stores a conviction, so that the next client of the store fails closed even if it reaches no validator.
    network.onConviction = () => runDetached(this.update(() => undefined));
  }

  /** Gives the network what earlier clients have stored about it, and returns the state. It creates that in an empty store. */
  async open(): Promise<State> {
    const [stored, facts] = await Promise.all([this.store.get(STATE_KEY), this.store.get(NETWORK_KEY)]);
    if (!stored) return this.update((state) => state);
    const state = this.#restore((this.#lastWritten = stored));
    // A damaged view would contradict every honest response.
    const { log } = this.network;
    await Promise.all(state.session.views.map(({ checkpoint }) => log.verifyCheckpoint(checkpoint))).catch((error: unknown) => {
      throw new TallyrodError("invalid", "the store is damaged: the signature of a view is invalid", { cause: error });
    });
    if (facts) this.network.restoreFacts(decodeStored(NetworkFacts, NETWORK_KEY, facts));
    return state;
  }

  /** Returns a private copy of the current state. */
  async load(): Promise<State> {
    return this.#restore(await this.store.get(STATE_KEY));
  }

  /** Returns a private copy of the state of this client's last update. It does not touch the store. */
  getLastWritten(): State {
    return decode(State, this.#lastWritten);
  }

  /** Returns the outbox of attestations as it would be if {@link getLastWritten} were sealed. */
  sealLastWritten(): State["attestations"] {
    const state = this.getLastWritten();
    sealSession(state);
    return state.attestations;
  }

  /** Makes the client fail closed on `log` from now on. The next update stores that. */
  setViolation(log: Hex, reason: string): void {
    this.#violation = { log, reason };
  }

  /** Applies `transition` durably and returns its result. */
  async update<T>(transition: Transition<T>): Promise<T> {
    let result!: T;
    await this.#batcher.addItem((state, changes) => (result = transition(state, changes)));
    return result;
  }

  /** Closes the store after the updates that have been requested. */
  async close(): Promise<void> {
    await this.#batcher.close();
    await this.store.close();
  }

  async #commitTransitions(transitions: Transition<void>[]): Promise<void> {
    let encoded = this.#lastWritten;
    await this.store.update(STATE_KEY, (stored) => {
      const changes: Changes = new Map();
      const state = this.#restore(stored);
      for (const transition of transitions) transition(state, changes);
      return changes.set(STATE_KEY, (encoded = encode(State, state))).set(NETWORK_KEY, encode(NetworkFacts, this.network.getFacts()));
    });
    this.#lastWritten = encoded;
  }

  #restore(stored = this.#lastWritten): State {
    const { genesis, nodes } = this.network;
    const state = decodeStored(State, STATE_KEY, stored);
    if (state.ledger !== genesis.id) {
      throw new TallyrodError(
        "invalid",
        `the store belongs to ledger ${state.ledger}, but the genesis file is of ledger ${genesis.id}; use another store`,
      );
    }
    nodes.seed = state.seed;
    this.#followDirectory(state);
    return state;
  }

  /** Gives the state and the network the later configurations of the two, and moves the session to the latest log. */
  #followDirectory(state: State): void {
    const { network } = this;
    network.adoptConfigurations(state.configurations);
    if (network.configuration.sequence > 0) state.configurations = network.configurations;
    if (state.session.log !== network.log.id) {
      sealSession(state);
      state.session = createSession(network.log.id, state.session.receipts.endNumber);
    }
    if (this.#violation?.log === network.log.id) state.session.violation ||= this.#violation.reason;
    if (network.getProgress(network.log.id).convicted) state.session.violation ||= "it is convicted on the ledger";
  }
}
