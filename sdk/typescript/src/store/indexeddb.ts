// A transaction that waits for its tab's event loop blocks all other tabs while that tab shows a dialog or is frozen. So every
// transaction here makes all its requests at once and commits, and an update is optimistic: it claims the revision after the one
// that it read by adding that number as a key, which aborts the transaction if another tab has claimed it.
// Only a browser whose explicit commit is not atomic has to wait for the event loop.
import { runDetached } from "../concurrency/scope.js";
import { Semaphore } from "../concurrency/semaphore.js";
import { TallyrodError } from "../errors.js";
import { generateRandomHex } from "../protocol/bytes.js";
import { isFulfilled, tryCall } from "../protocol/check.js";
import { readEvictionMarker, setEvictionMarker } from "./eviction-marker.js";
import type { Changes, Store } from "./store.js";

/** Holds the latest revision. The keys from 1 on are the claims. */
const REVISION_KEY = 0;
/** Holds a random ID, which tells the database from an evicted one with its name. A database of an earlier release has none. */
const ID_KEY = -1;
const RELEASED_DATABASE_ID = "1";
const PROBE_KEY = -2;
const REVISIONS_PER_CLEANUP = 64;
/** Earlier releases open versions 1 to 3. The upgrade excludes their tabs, which make no claims or cannot read the outbox. */
const DATABASE_VERSION = 4;
const OPEN_TIMEOUT_MS = 10_000;
/** After this, the holder of the priority lock counts as frozen. */
const PRIORITY_TIMEOUT_MS = 2000;

type StoreRequest = EventTarget & Pick<IDBRequest<unknown>, "result" | "readyState">;

class IndexedDbStore implements Store {
  /** That of the latest `get`, which precedes every use. */
  #databaseId = RELEASED_DATABASE_ID;
  /** Whether a committed transaction aborts after any failed request. It is undefined before the first update. */
  #isCommitAtomic: boolean | undefined;
  #connection: Promise<IDBDatabase> | undefined;
  readonly #updates = new Semaphore(1);
  #isClosed = false;
  /** Rejects each running transaction. One that has committed gets no event if the browser closes its connection. */
  readonly #rejecters = new Set<(error: Error) => void>();

  constructor(private readonly name: string) {}

  get lossReason(): string | undefined {
    const markedId = readEvictionMarker(this.name);
    return markedId && markedId !== this.#databaseId ? "the browser has deleted unsaved writes" : undefined;
  }

  async get(key: string): Promise<Uint8Array | undefined> {
    const [value, databaseId = RELEASED_DATABASE_ID] = await this.#runTransaction("readonly", (values) => [
      values.get(key),
      values.get(ID_KEY),
    ]);
    this.#databaseId = databaseId as string;
    return value as Uint8Array | undefined;
  }

  async listKeys(prefix: string): Promise<string[]> {
    return (
      await this.#runTransaction("readonly", (values) => [values.getAllKeys(IDBKeyRange.bound(prefix, `${prefix}\uffff`))])
    )[0] as string[];
  }

  update(key: string, computeChanges: (value: Uint8Array | undefined) => Changes): Promise<void> {
    return this.#updates.run(async () => {
      this.#isCommitAtomic ??= await this.#probeCommit();
      // This lock excludes nobody. It shows other tabs that this one may still claim an old revision.
      const attemptUpdate = () => navigator.locks.request(this.name, { mode: "shared" }, () => this.#tryUpdate(key, computeChanges));
      let revision = await this.#runWithPriority("shared", attemptUpdate);
      while (!revision) revision = await this.#runWithPriority("exclusive", attemptUpdate);
      if (revision % REVISIONS_PER_CLEANUP === 0) runDetached(this.#deleteClaims(revision));
    });
  }

  markUnsavedWrites(hasUnsavedWrites: boolean): void {
    setEvictionMarker(this.name, hasUnsavedWrites ? this.#databaseId : "");
  }

  close(): Promise<void> {
    this.#isClosed = true;
    return Promise.resolve(this.#disconnect());
  }

  /** Returns the connection, and opens one if there is none. */
  connect(): Promise<IDBDatabase> {
    if (this.#isClosed) throw new TallyrodError("closed", "store is closed");
    const disconnect = () => this.#disconnect();
    return (this.#connection ??= new Promise<IDBDatabase>((resolve, reject) => {
      const request = indexedDB.open(this.name, DATABASE_VERSION);
      const timer = setTimeout(() => {
        request.onsuccess = () => request.result.close();
        reject(new TallyrodError("unavailable", `database ${this.name} is blocked; close the tabs that run an earlier release`));
      }, OPEN_TIMEOUT_MS);
      request.onupgradeneeded = ({ oldVersion }) => {
        if (oldVersion === 0) request.result.createObjectStore("values").put(generateRandomHex(8), ID_KEY);
      };
      request.onerror = () => reject(request.error ?? new Error(`cannot open database ${this.name}`));
      request.onsuccess = () => {
        clearTimeout(timer);
        request.result.onversionchange = disconnect;
        request.result.onclose = () => {
          for (const rejectTransaction of this.#rejecters)
            rejectTransaction(new DOMException("the browser closed the database", "AbortError"));
        };
        resolve(request.result);
      };
    }).catch((error: unknown) => {
      disconnect();
      throw error;
    }));
  }

  #disconnect(): void {
    if (this.#connection) runDetached(this.#connection.then((database) => database.close()));
    this.#connection = undefined;
  }

  /** Runs `attemptUpdate` under the lock that lets an update which has lost once run alone. Atomicity does not depend on that lock. */
  async #runWithPriority(mode: LockMode, attemptUpdate: () => Promise<number | undefined>): Promise<number | undefined> {
    let attempt: Promise<number | undefined> | undefined;
    const requestLock = (options: LockOptions) =>
      isFulfilled(navigator.locks.request(`${this.name}/priority`, options, () => (attempt ??= attemptUpdate())));
    await requestLock({ mode, signal: AbortSignal.timeout(PRIORITY_TIMEOUT_MS) });
    if (!attempt) await requestLock({ steal: true });
    return attempt ?? attemptUpdate();
  }

  /** Returns the new revision, or undefined if another update intervened. */
  async #tryUpdate(key: string, computeChanges: (value: Uint8Array | undefined) => Changes): Promise<number | undefined> {
    const [value, previousRevision = 0, claims] = await this.#runTransaction("readonly", (values) => [
      values.get(key),
      values.get(REVISION_KEY),
      values.getAllKeys(IDBKeyRange.bound(1, Infinity)),
    ]);
    const changes = [...computeChanges(value as Uint8Array | undefined)];
    // An update that overlapped an eviction may have left a claim above the revision.
    const revision = Math.max(previousRevision as number, (claims as number[]).at(-1) ?? 0) + 1;
    try {
      await this.#runTransaction("readwrite", (values) => [
        ...changes.map(([changedKey, changed]) => (changed ? values.put(changed, changedKey) : values.delete(changedKey))),
        values.put(revision, REVISION_KEY),
        values.add(0, revision),
      ]);
      return revision;
    } catch (error) {
      if ((error as Error | null)?.name !== "ConstraintError") throw error;
      return undefined;
    }
  }

  /** After commit(), Firefox aborts only if the last request fails, so at its quota it would store a part of an update. The probe changes nothing. */
  async #probeCommit(): Promise<boolean> {
    const transaction = await this.#beginTransaction("readwrite");
    const values = transaction.objectStore("values");
    values.put(0, PROBE_KEY);
    values.add(0, PROBE_KEY);
    values.delete(PROBE_KEY);
    transaction.commit();
    return this.#waitForEvent<boolean>((resolve) => {
      transaction.oncomplete = () => resolve(false);
      transaction.onabort = () => resolve(transaction.error?.name === "ConstraintError");
    });
  }

  async #deleteClaims(lastRevision: number): Promise<void> {
    if ((await navigator.locks.query()).held?.some(({ name }) => name === this.name)) return;
    await this.#runTransaction("readwrite", (values) => [values.delete(IDBKeyRange.bound(1, lastRevision))]);
  }

  async #beginTransaction(mode: IDBTransactionMode): Promise<IDBTransaction> {
    const begin = (database: IDBDatabase) => database.transaction("values", mode, { durability: "strict" });
    const connection = this.connect();
    const database = await connection;
    const transaction = tryCall(() => begin(database));
    if (!transaction && connection === this.#connection) this.#disconnect(); // the browser has closed the connection
    return transaction ?? begin(await this.connect());
  }

  /** Is `new Promise`, but also rejects when the browser closes the connection. */
  #waitForEvent<T>(listen: (resolve: (result: T) => void, reject: (error: Error) => void) => void): Promise<T> {
    let rejectTransaction!: (error: Error) => void;
    return new Promise<T>((resolve, reject) => {
      this.#rejecters.add((rejectTransaction = reject));
      listen(resolve, reject);
    }).finally(() => this.#rejecters.delete(rejectTransaction));
  }

  async #runTransaction(mode: IDBTransactionMode, makeRequests: (values: IDBObjectStore) => StoreRequest[]): Promise<unknown[]> {
    const transaction = await this.#beginTransaction(mode);
    const requests = makeRequests(transaction.objectStore("values"));
    if (mode === "readonly" || this.#isCommitAtomic) transaction.commit();
    try {
      return await this.#waitForEvent<unknown[]>((resolve, reject) => {
        // After commit(), Chromium completes a transaction before it has loaded a value of over 64 KiB from its file.
        const resolveWhenLoaded = () => {
          const pending = requests.find(({ readyState }) => readyState === "pending");
          if (pending) pending.addEventListener("success", resolveWhenLoaded);
          else resolve(requests.map(({ result }) => result));
        };
        transaction.oncomplete = resolveWhenLoaded;
        // After commit(), Firefox reports the cause only on the request.
        transaction.onerror = ({ target }) => reject((target as unknown as { error: Error }).error);
        transaction.onabort = () => reject(transaction.error ?? new DOMException("the transaction was aborted", "AbortError"));
      });
    } catch (error) {
      if ((error as Error | null)?.name === "UnknownError") this.#disconnect(); // the browser's storage process may have ended
      throw error;
    }
  }
}

/** Opens the IndexedDB database `name`, which all tabs share. The store reopens a connection that the browser closes. */
export async function openIndexedDbStore(name: string): Promise<Store> {
  const store = new IndexedDbStore(name);
  await store.connect();
  return store;
}
