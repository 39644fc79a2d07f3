/** New values by key. An undefined value deletes its key. */
export type Changes = Map<string, Uint8Array | undefined>;

/** Durable key-value storage for the state of one client identity. Several clients may share it. */
export interface Store {
  /** Is set if the content ends with the process. */
  readonly isVolatile?: boolean;
  /** Describes changes that the store has found missing. The client reports it before it calls `markUnsavedWrites`. */
  readonly lossReason?: string | undefined;
  /** Notes outside the store whether it holds unsaved writes, so that a later open can detect their loss. */
  markUnsavedWrites?(hasUnsavedWrites: boolean): void;
  /** Returns the value of `key`, or undefined. */
  get(key: string): Promise<Uint8Array | undefined>;
  /** Returns the keys that start with `prefix`. Keys are ASCII. */
  listKeys(prefix: string): Promise<string[]>;
  /**
   * Calls `computeChanges` with the value of `key`, and applies its result atomically and durably. If another
   * update, by any client, intervenes, the store calls it again instead. If it throws, nothing changes.
   */
  update(key: string, computeChanges: (value: Uint8Array | undefined) => Changes): Promise<void>;
  /** Announces that `close` follows the client's pending updates, so that a later open can wait for it. */
  markClosing?(): void;
  /** Is called once by each client, when it closes. */
  close(): Promise<void>;
}
