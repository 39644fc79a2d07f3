import { Scope, type ScopeLimits } from "../concurrency/scope.js";
import { hasCode, TallyrodError } from "../errors.js";
import type { Hex } from "../protocol/bytes.js";
import { getElement, isFulfilled } from "../protocol/check.js";
import type { Progress } from "../protocol/record.js";
import { Nodes } from "../routing/nodes.js";
import { sendWithFetch } from "../routing/transport.js";
import { wrapSignerErrors } from "../signer.js";
import { openIndexedDbStore } from "../store/indexeddb.js";
import type { Store } from "../store/store.js";
import { runStoreOperation, StoreError, wrapStoreErrors } from "../store/store-error.js";
import { checkCallOptions, checkClientOptions, checkWriteStatus } from "./arguments.js";
import { Attester } from "./attester.js";
import { Confirmer } from "./confirmer.js";
import { type Context, reportError } from "./context.js";
import { Exchanger } from "./exchange.js";
import { FallbackReader } from "./fallback.js";
import { History } from "./history.js";
import { Network } from "./network.js";
import { type CallOptions, type ClientOptions, DEFAULT_TIMEOUT_MS, type GetOptions, type WriteOptions } from "./options.js";
import { OutboxStore } from "./outbox-store.js";
import { getStatus } from "./outbox/record.js";
import { watchPage } from "./page.js";
import { type Call, PolicyEnforcer, selectPolicy } from "./policy.js";
import { ProgressFollower } from "./progress.js";
import { Publisher } from "./publisher.js";
import { readInParts, readItems } from "./read.js";
import { type AttestationResult, type Item, NotCoveredError, type Query, type WriteStatus } from "./results.js";
import { Sender } from "./send.js";
import { deriveAttestationKey } from "./session.js";
import { SharedState } from "./state.js";
import { Tracker } from "./tracker.js";

/** `close` waits this long for the store, or until its deadline if that is later. A blocked store then closes when it can. */
const STORE_CLOSE_TIMEOUT_MS = 2000;

function getLimits(options: CallOptions): ScopeLimits {
  checkCallOptions(options);
  const { signal } = options;
  return { signal, timeoutMs: signal ? undefined : DEFAULT_TIMEOUT_MS, isExtensible: true };
}

/** One identity that reads, writes and attests. Calls may overlap, and several clients may share a store. */
export class Client {
  readonly #context: Context;
  readonly #confirmer: Confirmer;
  readonly #enforcer: PolicyEnforcer;
  readonly #exchanger: Exchanger;
  readonly #fallback: FallbackReader | undefined;
  readonly #attester: Attester;
  readonly #outbox: OutboxStore;
  readonly #sender: Sender;
  readonly #publisher: Publisher;
  readonly #tracker: Tracker;
  #closing: Promise<void> | undefined;

  private constructor(options: ClientOptions, store: Store) {
    const network = new Network(
      options.genesis,
      new Nodes(options.transport ?? sendWithFetch, options.endpointOverrides ?? {}),
      new Scope(),
    );
    const context = (this.#context = { options, network, state: new SharedState(store, network), scope: new Scope() });
    this.#confirmer = new Confirmer(context);
    this.#enforcer = new PolicyEnforcer(context, this.#confirmer);
    this.#attester = new Attester(
      context,
      this.#confirmer,
      () => void this.#outbox.loadChanges().catch((error: unknown) => reportError(context, error)),
    );
    this.#exchanger = new Exchanger(context, this.#confirmer, this.#enforcer, () => this.#attester.scheduleAttestation());
    if (options.fallback === "aggregators") this.#fallback = new FallbackReader(context, this.#exchanger);
    this.#outbox = new OutboxStore(context);
    const sender = (this.#sender = new Sender(context, this.#exchanger, this.#outbox, new History(network)));
    this.#publisher = new Publisher(context, this.#exchanger, this.#outbox, sender);
    this.#tracker = new Tracker(context, this.#outbox, sender, this.#confirmer);
  }

  /** Returns a client with the state in its store, and resumes the attestations and writes that the store holds. */
  static async open(options: ClientOptions): Promise<Client> {
    checkClientOptions(options);
    const client = new Client(
      { ...options, signer: options.signer && wrapSignerErrors(options.signer) },
      wrapStoreErrors(options.store ?? (await runStoreOperation(() => openIndexedDbStore(`tallyrod/${options.genesis.id}`)))),
    );
    const { state } = client.#context;
    try {
      const { session, attestations } = await state.open();
      await client.#outbox.loadChanges();
      if (attestations.length > 0) await client.#attester.loadMatchedKeys();
      if (session.isUnattested || attestations.length > 0) client.#attester.attestInBackground();
    } catch (error) {
      await state.close();
      throw error;
    }
    client.#tracker.startLoops();
    if (typeof document !== "undefined") watchPage(client.#context, client.#confirmer, client.#attester);
    return client;
  }

  /** The key that verifies this client's next attestation. Each attestation has a new one. */
  get publicKey(): Hex {
    const { seed, session } = this.#context.state.getLastWritten();
    return deriveAttestationKey(seed, session.receipts).publicKey;
  }

  /** Returns the verified state of `key`. */
  async get(key: string, options: GetOptions = {}): Promise<Item> {
    checkCallOptions(options);
    return getElement(await this.getMany([{ key, knownVersion: options.knownVersion }], options), 0);
  }

  /**
   * Reads any number of keys. One request reads up to 1,024 keys with up to 16 MiB of values, at one log position. More take several
   * requests, each with its own `head` and default timeout. A read of up to 64 keys is never split: it fails if their values are too large.
   */
  async getMany(queries: readonly (string | Query)[], options: CallOptions = {}): Promise<Item[]> {
    const items = await readInParts(queries, (part) =>
      this.#runCall(options, false, (call) => this.#fallback?.read(call, part) ?? readItems(this.#exchanger, call, part)),
    );
    for (const { key, version } of items) this.#publisher.observeVersion(key, version);
    return items;
  }

  /**
   * Writes the next version of `key` and returns once it is receipted. A string is stored as UTF-8. After an
   * `UnknownOutcomeError` its `write` identifies the pending write; after any other error except `withdrawn`, nothing was or will be written.
   * The writes of one key take effect in call order, also behind a write that an ended call of an earlier client or another tab has left pending.
   */
  async put(key: string, value: Uint8Array | string, options: WriteOptions = {}): Promise<WriteStatus> {
    if (typeof value !== "string" && !((value as unknown) instanceof Uint8Array)) {
      throw new TallyrodError("invalid", `value of key ${JSON.stringify(key)} is neither a Uint8Array nor a string`);
    }
    return this.#write(key, typeof value === "string" ? new TextEncoder().encode(value) : new Uint8Array(value), options);
  }

  /** Is {@link put} for a tombstone. */
  delete(key: string, options: WriteOptions = {}): Promise<WriteStatus> {
    return this.#write(key, undefined, options);
  }

  /** Returns when `write`, a status from any client of this store, has reached `state`. It has no default timeout. */
  async waitForWrite(write: WriteStatus, state: "receipted" | "saved", options: CallOptions = {}): Promise<WriteStatus> {
    checkWriteStatus(write);
    checkCallOptions(options);
    const { signal, confirmation } = options;
    const wait = async (scope: Scope) => {
      if (!["receipted", "saved"].includes(state))
        throw new TallyrodError("invalid", `state is ${JSON.stringify(state)}; expected "receipted" or "saved"`);
      const call = { scope, isWrite: true, policy: selectPolicy(this.#context.options, confirmation) };
      const status = await this.#tracker.waitForState(scope, write, state);
      return status.confirmed ? status : this.#sender.enforcePolicy(call, status);
    };
    return this.#context.scope.run(wait, { signal });
  }

  /**
   * Stops sending a pending or withdrawn write. If a server may hold it, this also writes the key's current value with its version, so that
   * it can never apply. It fails with `conflict` if the write was applied first. After `unknown_outcome`, call it again.
   */
  async cancelWrite(write: WriteStatus, options: CallOptions = {}): Promise<WriteStatus> {
    checkWriteStatus(write);
    return this.#runCall(options, true, (call) => this.#publisher.cancelWrite(call, write));
  }

  /** Returns the writes in the outbox, including those of other tabs. */
  listWrites(): Promise<WriteStatus[]> {
    return this.#runOperation({}, async (scope) => {
      await scope.wait(this.#outbox.loadChanges());
      return this.#outbox.listRecords().map(getStatus);
    });
  }

  /**
   * Ends the session: signs what has been seen since the last attestation, and delivers it with any that are still in the outbox.
   * It waits for no block, and fails with a `NotCoveredError` unless 2f + 1 aggregators or a final block hold each of them.
   */
  attest(options: CallOptions = {}): Promise<AttestationResult[]> {
    this.#enforcer.endSession();
    return this.#runOperation(options, (scope) => this.#attester.linkAndAttest(scope));
  }

  /** Returns the final state of the audit of the directory's latest log. */
  getProgress(options: CallOptions = {}): Promise<Progress> {
    const { network, state } = this.#context;
    return this.#runOperation(options, async (scope) => {
      let follower: ProgressFollower;
      do {
        follower = new ProgressFollower(network, network.log.id);
        await follower.fetchProgress(scope);
      } while (follower.logId !== network.log.id);
      await scope.wait(state.update(() => undefined));
      return follower.progress;
    });
  }

  /** Throws `violation` if the client fails closed. An attestation can reveal a violation after the operation returned. */
  checkViolation(): Promise<void> {
    return this.#runOperation({}, async (scope) => {
      const violation = this.#exchanger.findViolation((await scope.wait(this.#context.state.load())).session);
      if (violation) throw violation;
    });
  }

  /**
   * Attests, stops the background work and closes the store. Running operations fail, so the application never
   * sees a response that is not attested. It fails as {@link attest} does, and a repeated call has the same result.
   */
  async close(options: CallOptions = {}): Promise<void> {
    const limits = getLimits(options);
    const { scope, network, state } = this.#context;
    const closeOnce = async () => {
      const closed = new TallyrodError("closed", "client is closed");
      const expiresAt = performance.now() + (limits.timeoutMs ?? 0);
      scope.cancel(closed);
      this.#confirmer.reporter.startClosing();
      try {
        await network.scope.run((closing) => this.#attester.linkAndAttest(closing), limits);
      } catch (error) {
        // A signal that has aborted before the call starts no delivery.
        const isUnsent = hasCode(error, "unavailable") && !(error instanceof StoreError) && state.sealLastWritten().length > 0;
        throw isUnsent ? new NotCoveredError("not_covered", !state.store.isVolatile, error) : error;
      } finally {
        network.scope.cancel(closed);
        state.store.markClosing?.();
        const storeClosing = this.#outbox.close().then(() => state.close());
        const waitForStore = (storeLimits: ScopeLimits) =>
          isFulfilled(new Scope().run((limited) => limited.wait(isFulfilled(storeClosing)), storeLimits));
        const isSettled =
          (await waitForStore({ timeoutMs: Math.max(STORE_CLOSE_TIMEOUT_MS, expiresAt - performance.now()) })) ||
          (limits.signal && (await waitForStore(limits)));
        if (isSettled) await storeClosing;
      }
    };
    return (this.#closing ??= closeOnce());
  }

  async #runOperation<T>(options: CallOptions, operation: (scope: Scope) => Promise<T>): Promise<T> {
    return this.#context.scope.run(operation, getLimits(options));
  }

  #runCall<T>(options: CallOptions, isWrite: boolean, operation: (call: Call) => Promise<T>): Promise<T> {
    return this.#runOperation(options, (scope) =>
      operation({ scope, isWrite, policy: selectPolicy(this.#context.options, options.confirmation) }),
    );
  }

  #write(key: string, value: Uint8Array | undefined, options: WriteOptions): Promise<WriteStatus> {
    return this.#runCall(options, true, (call) =>
      this.#publisher.applyMutation(call, { key, value, expectedVersion: options.expectedVersion }),
    );
  }
}
