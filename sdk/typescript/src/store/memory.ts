import type { Changes, Store } from "./store.js";

/** A store that lasts as long as the process. A crash loses its unsent attestations and unsaved writes. */
export class MemoryStore implements Store {
  readonly isVolatile = true;
  readonly #values = new Map<string, Uint8Array>();

  get(key: string): Promise<Uint8Array | undefined> {
    return Promise.resolve(this.#values.get(key));
  }

  listKeys(prefix: string): Promise<string[]> {
    return Promise.resolve([...this.#values.keys()].filter((key) => key.startsWith(prefix)));
  }

  update(key: string, computeChanges: (value: Uint8Array | undefined) => Changes): Promise<void> {
    return Promise.resolve().then(() => {
      for (const [changedKey, value] of computeChanges(this.#values.get(key))) {
        if (value) this.#values.set(changedKey, value);
        else this.#values.delete(changedKey);
      }
    });
  }

  close(): Promise<void> {
    return Promise.resolve();
  }
}
