/** Returns a function whose callers share one run of `call`, and then its result or error for `lifetimeMs`. */
export function shareCall<T>(call: () => Promise<T>, lifetimeMs: number): () => Promise<T> {
  let result: Promise<T> | undefined;
  let settledAt: number | undefined;
  return () => {
    // The wall clock, unlike performance.now, advances while a device sleeps.
    if (settledAt !== undefined && Math.abs(Date.now() - settledAt) >= lifetimeMs) result = settledAt = undefined;
    return (result ??= call().finally(() => (settledAt = Date.now())));
  };
}
