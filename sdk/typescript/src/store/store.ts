/** New values by key. An undefined value deletes its key. */
export type Changes = Map<string, Uint8Array | undefined>;

/** Durable key-value storage for the state of one client identity. Several clients may share it. */
export interface Store {
  /** Returns the value of `key`, or undefined. */
  get(key: string): Promise<Uint8Array | undefined>;
  /** Returns the keys that start with `prefix`. Keys are ASCII. */
  listKeys(prefix: string): Promise<string[]>;
  /**
   * Calls `computeChanges` once with the value of `key`, and applies its result atomically and
   * durably. No other update, by any client, may intervene. If it throws, nothing changes.
   */
  update(key: string, computeChanges: (value: Uint8Array | undefined) => Changes): Promise<void>;
  /** Is called once by each client, when it closes. */
  close(): Promise<void>;
}
