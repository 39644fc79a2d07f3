import { mkdir, realpath } from "node:fs/promises";
import { join } from "node:path";
import { ClassicLevel } from "classic-level";
import { Scope } from "../concurrency/scope.js";
import { Semaphore } from "../concurrency/semaphore.js";
import { createInvalidError, TallyrodError } from "../errors.js";
import { commitChanges, openAndVerify, updateMarker } from "./directory-checksum.js";
import { lockDirectory } from "./directory-lock.js";
import { StoreError } from "./store-error.js";
import type { Store } from "./store.js";

/** An empty database that is opened first. When LevelDB refuses a second open by any thread of a process, it releases that database's file lock. */
const GUARD_DIRECTORY = "guard";
const REOPEN_TIMEOUT_MS = 60_000;

/** The stores of this thread that are closing, by real path. Each promise fulfills when that close has ended. */
const closingStores = new Map<string, Promise<void>>();

async function waitForClosingStore(realPath: string): Promise<void> {
  const closed = closingStores.get(realPath);
  if (!closed) return;
  try {
    await new Scope().run((scope) => scope.wait(closed), { timeoutMs: REOPEN_TIMEOUT_MS });
  } catch (cause) {
    throw new TallyrodError("unavailable", `state directory ${realPath} is still closing after ${REOPEN_TIMEOUT_MS} ms`, { cause });
  }
}

/** Opens or creates a LevelDB store in the directory `path`, which one process may have open at a time. */
export async function openDirectoryStore(path: string): Promise<Store> {
  const createOpenError = (error: unknown) => createInvalidError(`state directory ${path}`, (error as Error).cause ?? error);
  const realPath = await mkdir(path, { recursive: true, mode: 0o700 })
    .then(() => realpath(path))
    .catch((error: unknown) => Promise.reject(createOpenError(error)));
  await waitForClosingStore(realPath);
  const releaseLock = await lockDirectory(realPath).catch((error: unknown) => Promise.reject(createOpenError(error)));
  const guard = new ClassicLevel(join(realPath, GUARD_DIRECTORY));
  const unlock = () => guard.close().finally(releaseLock);
  const opened = await guard
    .open()
    .then(() => openAndVerify(realPath))
    .catch(async (error: unknown) => {
      await unlock();
      throw createOpenError(error);
    });
  let { database } = opened;
  const updates = new Semaphore(1);
  let needsRecovery = false;
  let closing: Promise<void> | undefined;
  // After a failed write, LevelDB would append behind a torn record, and drop those appends when it is next opened.
  const recoverIfNeeded = async () => {
    if (!needsRecovery) return;
    await database.close();
    // Only the cause of a failed open names the problem.
    ({ database } = await openAndVerify(realPath).catch((error: unknown) =>
      Promise.reject(new StoreError((error as Error).cause ?? error, true)),
    ));
    needsRecovery = false;
  };
  const runRead = <T>(read: () => Promise<T>) => (needsRecovery ? updates.run(() => recoverIfNeeded().then(read)) : read());
  const closeOnce = async () => {
    if (!needsRecovery) await updateMarker(database).catch(() => undefined); // the old marker is still valid, as after a crash
    needsRecovery = false;
    await database.close();
    await unlock();
  };
  let resolveClosed!: () => void;
  const closed = new Promise<void>((resolve) => (resolveClosed = resolve));
  const markClosing = () => {
    if (!closing) closingStores.set(realPath, closed);
  };
  const markClosed = () => {
    if (closingStores.get(realPath) === closed) closingStores.delete(realPath);
    resolveClosed();
  };
  return {
    lossReason:
      opened.missingCommitCount > 0
        ? `state directory ${path} is a copy that lacks the last ${opened.missingCommitCount} commits of its original, with their writes and attestations`
        : undefined,
    get: (key) => runRead(() => database.get(key)),
    listKeys: (prefix) => runRead(() => database.keys({ gte: prefix, lt: `${prefix}\x7f` }).all()),
    update: (key, computeChanges) =>
      updates.run(async () => {
        await recoverIfNeeded();
        await commitChanges(database, computeChanges(await database.get(key)), () => (needsRecovery = true));
      }),
    markClosing,
    close: () => {
      markClosing();
      return (closing ??= updates.run(closeOnce).finally(markClosed));
    },
  };
}
