import { TallyrodError } from "../errors.js";
import { describeError } from "../protocol/check.js";
import type { Store } from "./store.js";

/** Reports a failure of the store, such as a full disk. Its code is `unavailable`. */
export class StoreError extends TallyrodError {
  constructor(
    cause: unknown,
    /** Says that the failed update is proven to have changed nothing. */
    readonly isUnchanged = false,
  ) {
    super("unavailable", `the client's store has failed: ${describeError(cause)}`, { cause });
  }
}

/** Returns the result of `operation`, whose errors become {@link StoreError} unless they have a code. */
export async function runStoreOperation<T>(operation: () => Promise<T>): Promise<T> {
  try {
    return await operation();
  } catch (error) {
    throw error instanceof TallyrodError ? error : new StoreError(error);
  }
}

/** Returns `store` with {@link runStoreOperation} around each asynchronous method. */
export function wrapStoreErrors(store: Store): Store {
  return {
    isVolatile: store.isVolatile ?? false,
    get lossReason() {
      return store.lossReason;
    },
    markUnsavedWrites: (hasUnsavedWrites) => store.markUnsavedWrites?.(hasUnsavedWrites),
    markClosing: () => store.markClosing?.(),
    get: (key) => runStoreOperation(() => store.get(key)),
    listKeys: (prefix) => runStoreOperation(() => store.listKeys(prefix)),
    update: (key, computeChanges) => runStoreOperation(() => store.update(key, computeChanges)),
    close: () => runStoreOperation(() => store.close()),
  };
}
