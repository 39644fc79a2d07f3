// Detects damage to a state directory. LevelDB skips damaged data without an error.
import { createHash } from "node:crypto";
import { open, readdir, readFile, stat, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { ClassicLevel } from "classic-level";
import { StoreError } from "./store-error.js";
import type { Changes } from "./store.js";

export type Database = ClassicLevel<string, Uint8Array>;

/** Has the XOR of the hashes of all other entries, and the number of commits. It sorts after the keys that `listKeys` returns. */
const CHECKSUM_KEY = "\x7fchecksum";
const HASH_BYTES = 32;
const CHECKSUM_BYTES = HASH_BYTES + 8;
/**
 * Its first record has the number of LevelDB's manifest, which grows with each open, and the number of commits at the last open or close.
 * The second has a directory ID and a later number. A copy need not reach it, because its log may have been copied before the marker.
 */
const MARKER_FILE = "checksum";
const MARKER_RECORD_BYTES = 64;

function toggleEntry(checksum: Buffer, key: string, value: Uint8Array | undefined): void {
  if (!value) return;
  const hash = createHash("sha256").update(`${key} ${value.length} `).update(value).digest();
  for (const [index, byte] of hash.entries()) checksum[index] = checksum.readUInt8(index) ^ byte;
}

async function readChecksum(database: Database): Promise<Buffer> {
  return Buffer.concat([(await database.get(CHECKSUM_KEY)) ?? new Uint8Array()], CHECKSUM_BYTES);
}

/** Returns 0 if the directory has no database. */
async function readManifestNumber(location: string): Promise<number> {
  return Number(/^MANIFEST-(\d+)\n$/.exec(await readFile(join(location, "CURRENT"), "utf8").catch(() => ""))?.[1] ?? 0);
}

/** Overwrites the marker without truncating it, so that a crash leaves the old or the new one. */
function writeMarker(location: string, manifestNumber: number, commitCount: bigint): Promise<void> {
  return writeFile(join(location, MARKER_FILE), `${manifestNumber} ${commitCount}\n`.padEnd(2 * MARKER_RECORD_BYTES), {
    flag: "r+",
    flush: true,
  });
}

/** Returns a value that differs in each copy of the directory. LevelDB never replaces or writes its lock file. */
async function readDirectoryId(location: string): Promise<string> {
  const { ino, birthtimeNs } = await stat(join(location, "LOCK"), { bigint: true });
  return `${ino}:${birthtimeNs}`;
}

async function writeCommitCount(location: string, commitCount: bigint): Promise<void> {
  const record = `${await readDirectoryId(location)} ${commitCount}\n`;
  const file = await open(join(location, MARKER_FILE), "r+");
  await file.write(record, MARKER_RECORD_BYTES).finally(() => file.close());
}

/** Requires all commits so far of every later copy of the directory. */
export async function updateMarker(database: Database): Promise<void> {
  const commitCount = (await readChecksum(database)).readBigUInt64BE(HASH_BYTES);
  await writeMarker(database.location, await readManifestNumber(database.location), commitCount);
}

/**
 * Opens the database at `location`, and throws if it lacks a commit or has other content than its commits wrote. A copy may lack the
 * commits since the original's last open, because of damage or the order of copying. `missingCommitCount` counts those.
 */
export async function openAndVerify(location: string): Promise<{ database: Database; missingCommitCount: number }> {
  const markerText = await readFile(join(location, MARKER_FILE), { encoding: "utf8", flag: "a+" });
  const marker = /^(\d+) (\d+)\n(?: *(\S+) (\d+)\n)?/.exec(markerText);
  // A later manifest shows an open by an earlier release, which does not update the checksum.
  const isVerifiable = marker !== null && (await readManifestNumber(location)) <= Number(marker[1]);
  const database: Database = new ClassicLevel(location, { valueEncoding: "view", compression: false });
  try {
    await database.open();
    const isOriginal = marker?.[3] === (await readDirectoryId(location));
    await verifyContent(database, isVerifiable, BigInt(marker?.[isOriginal ? 4 : 2] ?? 0));
    const commitCount = (await readChecksum(database)).readBigUInt64BE(HASH_BYTES);
    return { database, missingCommitCount: Math.max(0, Number(marker?.[4] ?? 0) - Number(commitCount)) };
  } catch (error) {
    await database.close();
    throw error;
  }
}

/** Compares the stored checksum with the content if it `isVerifiable`, and replaces it otherwise. */
async function verifyContent(database: Database, isVerifiable: boolean, minCommitCount: bigint): Promise<void> {
  const stored = await readChecksum(database);
  const computed = Buffer.from(stored).fill(0, 0, HASH_BYTES);
  for await (const [key, value] of database.iterator()) if (key !== CHECKSUM_KEY) toggleEntry(computed, key, value);
  const commitCount = stored.readBigUInt64BE(HASH_BYTES);
  if (isVerifiable && (!computed.equals(stored) || commitCount < minCommitCount)) {
    await writeMarker(database.location, Number.MAX_SAFE_INTEGER, minCommitCount); // every later open verifies it too
    throw new Error("it is damaged; restore it from a backup, or move it away to start without its unsaved writes and unsent attestations");
  }
  if (!computed.equals(stored)) await database.put(CHECKSUM_KEY, computed, { sync: true });
  await updateMarker(database);
}

/**
 * Reports whether no log file of `database` has the commit that ends with `checksum`. On a full disk, LevelDB cannot be opened to ask it.
 * The header of a log block can split only one half of `checksum`. The database is closed first, because that may flush a buffer.
 */
async function lacksCommit(database: Database, checksum: Buffer): Promise<boolean> {
  await database.close();
  const logNames = (await readdir(database.location)).filter((name) => name.endsWith(".log"));
  const logs = await Promise.all(logNames.map((name) => readFile(join(database.location, name))));
  const halves = [checksum.subarray(0, CHECKSUM_BYTES / 2), checksum.subarray(CHECKSUM_BYTES / 2)];
  return !logs.some((log) => halves.some((half) => log.includes(half)));
}

/** Applies `changes` and their checksum atomically and durably. Commits must not overlap. After a failure, `onFailure` runs and the database is closed. */
export async function commitChanges(database: Database, changes: Changes, onFailure: () => void): Promise<void> {
  if (changes.size === 0) return;
  const [checksum, previousValues] = await Promise.all([readChecksum(database), database.getMany([...changes.keys()])]);
  for (const [index, [key, value]] of [...changes].entries()) {
    toggleEntry(checksum, key, previousValues[index]);
    toggleEntry(checksum, key, value);
  }
  const commitCount = checksum.readBigUInt64BE(HASH_BYTES) + 1n;
  checksum.writeBigUInt64BE(commitCount, HASH_BYTES);
  await database
    .batch(
      [...new Map(changes).set(CHECKSUM_KEY, checksum)].map(([key, value]) => (value ? { type: "put", key, value } : { type: "del", key })),
      { sync: true },
    )
    .catch(async (error: unknown) => {
      onFailure();
      throw new StoreError(error, await lacksCommit(database, checksum).catch(() => false));
    });
  await writeCommitCount(database.location, commitCount).catch(() => undefined); // the old count is still a lower bound
}
