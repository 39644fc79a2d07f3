import { type DBSchema, openDB } from "idb";
import type { Store } from "./store.js";

interface Schema extends DBSchema {
  values: { key: string; value: Uint8Array };
}

/** Opens the IndexedDB database `name`. Its transactions serialize the updates of all tabs. */
export async function openIndexedDbStore(name: string): Promise<Store> {
  const database = await openDB<Schema>(name, 1, { upgrade: (created) => void created.createObjectStore("values") });
  return {
    get: (key) => database.get("values", key),
    listKeys: (prefix) => database.getAllKeys("values", IDBKeyRange.bound(prefix, `${prefix}\uffff`)),
    async update(key, computeChanges) {
      const { store, done } = database.transaction("values", "readwrite", { durability: "strict" });
      const applyChanges = async () => {
        const changes = [...computeChanges(await store.get(key))];
        await Promise.all(changes.map(([changedKey, value]) => (value ? store.put(value, changedKey) : store.delete(changedKey))));
      };
      await Promise.all([applyChanges(), done]);
    },
    close: () => Promise.resolve(database.close()),
  };
}
