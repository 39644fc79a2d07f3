/** Throws an Error with `message` unless `condition` holds. */
export function check(condition: unknown, message: string): asserts condition {
  if (!condition) throw new Error(message);
}

/** Reports whether `value` has properties that can be read. */
export function isObject(value: unknown): boolean {
  return typeof value === "object" && value !== null;
}

/** Returns `items[index]`, which must exist. A negative index counts from the end. */
export function getElement<T>(items: readonly T[], index: number): T {
  const item = items.at(index);
  if (item === undefined) throw new RangeError(`list of ${items.length} elements has no index ${index}`);
  return item;
}

/** Returns `items` in consecutive lists of at most `chunkLength`. */
export function splitIntoChunks<T>(items: readonly T[], chunkLength: number): T[][] {
  return Array.from({ length: Math.ceil(items.length / chunkLength) }, (_, index) =>
    items.slice(index * chunkLength, (index + 1) * chunkLength),
  );
}

/** Returns the message of a thrown value. */
export function describeError(error: unknown): string {
  return error instanceof Error ? error.message : String(error);
}

/** Returns the result of `attempt`, or undefined if it throws. */
export function tryCall<T>(attempt: () => T): T | undefined {
  try {
    return attempt();
  } catch {
    return undefined;
  }
}

/** Reports whether `verification` fulfills. */
export function isFulfilled(verification: Promise<unknown>): Promise<boolean> {
  return verification.then(
    () => true,
    () => false,
  );
}
