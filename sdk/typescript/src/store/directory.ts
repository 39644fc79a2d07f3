import { createHash } from "node:crypto";
import { mkdir, readFile, realpath, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { ClassicLevel } from "classic-level";
import { Semaphore } from "../concurrency/semaphore.js";
import { createInvalidError } from "../errors.js";
import { check, isFulfilled } from "../protocol/check.js";
import type { Store } from "./store.js";

type Database = ClassicLevel<string, Uint8Array>;

/** Has the hash of the content while the store is closed, and is empty otherwise. LevelDB skips damaged data without an error. */
const CHECKSUM_FILE = "checksum";
/** The real paths that this process has open. LevelDB releases its file lock when it refuses to open a directory twice. */
const openPaths = new Set<string>();

async function computeChecksum(database: Database): Promise<string> {
  const hash = createHash("sha256");
  for await (const [key, value] of database.iterator()) hash.update(`${key} ${value.length} `).update(value);
  return hash.digest("hex");
}

/** Opens the database, and compares its content with that at its last clean close. */
async function openDatabase(path: string): Promise<Database> {
  const database: Database = new ClassicLevel(path, { valueEncoding: "view", compression: false });
  try {
    await database.open();
    const expected = await readFile(join(path, CHECKSUM_FILE), { encoding: "utf8", flag: "a+" });
    check(
      !/^[0-9a-f]{64}$/.test(expected) || expected === (await computeChecksum(database)),
      "it is damaged; restore it from a backup, or move it away to start without its unsaved writes and unsent attestations",
    );
    await writeFile(join(path, CHECKSUM_FILE), "", { flush: true });
    return database;
  } catch (error) {
    await database.close();
    throw error;
  }
}

/** Opens or creates a LevelDB store in the directory `path`, which one process may have open at a time. */
export async function openDirectoryStore(path: string): Promise<Store> {
  await mkdir(path, { recursive: true, mode: 0o700 });
  const realPath = await realpath(path);
  if (openPaths.has(realPath)) throw createInvalidError(`state directory ${path}`, "this process already has it open");
  openPaths.add(realPath);
  const database = await openDatabase(realPath).catch((error: unknown) => {
    openPaths.delete(realPath);
    throw createInvalidError(`state directory ${path}`, (error as Error).cause ?? error);
  });
  const updates = new Semaphore(1);
  let needsRecovery = false;
  let closing: Promise<void> | undefined;
  // After a failed write, LevelDB would append behind a torn record, and drop those appends when it is next opened.
  const recoverIfNeeded = async () => {
    if (!needsRecovery) return;
    await database.close();
    await database.open();
    needsRecovery = false;
  };
  const runRead = <T>(read: () => Promise<T>) => (needsRecovery ? updates.run(() => recoverIfNeeded().then(read)) : read());
  const closeOnce = async () => {
    // Without a checksum the next client opens the store unchecked, as after a crash.
    if (!needsRecovery) await isFulfilled(computeChecksum(database).then((checksum) => writeFile(join(realPath, CHECKSUM_FILE), checksum)));
    needsRecovery = false;
    await database.close();
    openPaths.delete(realPath);
  };
  return {
    get: (key) => runRead(() => database.get(key)),
    listKeys: (prefix) => runRead(() => database.keys({ gte: prefix, lt: `${prefix}\x7f` }).all()),
    update: (key, computeChanges) =>
      updates.run(async () => {
        await recoverIfNeeded();
        const changes = [...computeChanges(await database.get(key))];
        try {
          await database.batch(
            changes.map(([changedKey, value]) => (value ? { type: "put", key: changedKey, value } : { type: "del", key: changedKey })),
            { sync: true },
          );
        } catch (error) {
          needsRecovery = true;
          throw error;
        }
      }),
    close: () => (closing ??= updates.run(closeOnce)),
  };
}
