import type { Store } from "../src/index.js";

/** Copies every entry of `source` to `target`, as a backup does. */
export async function copyStore(source: Store, target: Store): Promise<void> {
  const entries = await Promise.all((await source.listKeys("")).map(async (key) => [key, await source.get(key)] as const));
  await target.update("state", () => new Map(entries));
}
