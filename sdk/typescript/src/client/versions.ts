// A response that extends the client's views can still have an older state, which only the aggregators' replay would show.
// So the store has the latest record of each key that a response has shown, and a read of an earlier one is rejected.
import type { Hex } from "../protocol/bytes.js";
import { check } from "../protocol/check.js";
import { encode, fixed, type Infer, list, struct, uint, versioned } from "../protocol/codec.js";
import { hashHex, hashKey } from "../protocol/hash.js";
import type { Write } from "../protocol/write.js";
import type { Store } from "../store/store.js";
import { decodeStored } from "./state.js";

/** The records are in 16 buckets, because a transaction reads only one value. A full bucket loses the one that changed longest ago. */
const MAX_BUCKET_RECORDS = 1024;
const DIGEST_BYTES = 12;
const SeenRecord = struct({ keyDigest: fixed(DIGEST_BYTES), version: uint, digest: fixed(DIGEST_BYTES) });
type SeenRecord = Infer<typeof SeenRecord>;
/** The layout of one bucket. */
export const VersionBucket = versioned(list(SeenRecord, MAX_BUCKET_RECORDS));

function computeDigest(...parts: Hex[]): Hex {
  return hashHex(...parts).slice(0, 2 * DIGEST_BYTES);
}

function getBucketKey(keyDigest: Hex): string {
  return `versions/${keyDigest.slice(0, 1)}`;
}

function decodeBucket(bucketKey: string, stored: Uint8Array | undefined): [Hex, SeenRecord][] {
  return stored ? decodeStored(VersionBucket, bucketKey, stored).map((seen) => [seen.keyDigest, seen]) : [];
}

function isLater({ keyDigest, version }: SeenRecord, records: Map<Hex, SeenRecord>): boolean {
  return version > (records.get(keyDigest)?.version ?? 0);
}

/** The versions that the clients of a store had seen when one request started. */
export class SeenVersions {
  #records = new Map<Hex, SeenRecord>();

  constructor(
    private readonly store: Store,
    private readonly logId: Hex,
  ) {}

  /** Reads the records of `keys`. */
  async loadRecords(keys: string[]): Promise<void> {
    const bucketKeys = new Set(keys.map((key) => getBucketKey(this.#digestKey(key))));
    const buckets = await Promise.all([...bucketKeys].map(async (bucketKey) => decodeBucket(bucketKey, await this.store.get(bucketKey))));
    this.#records = new Map(buckets.flat());
  }

  /** Throws unless `record` is the one that was seen of `key`, or a later one. */
  checkRecord(key: string, record: Write | undefined): void {
    const seen = this.#records.get(this.#digestKey(key));
    check(
      !seen ||
        (record &&
          (record.version > seen.version || (record.version === seen.version && this.#summarizeRecord(record).digest === seen.digest))),
      `key ${JSON.stringify(key)} lacks version ${seen?.version}, which the client has seen`,
    );
  }

  /** Stores those of `records` that are later than the stored ones. */
  async saveRecords(records: Write[]): Promise<void> {
    const changed = records.map((record) => this.#summarizeRecord(record)).filter((next) => isLater(next, this.#records));
    const updateBucket = (bucketKey: string) =>
      this.store.update(bucketKey, (stored) => {
        const bucket = new Map(decodeBucket(bucketKey, stored));
        for (const next of changed) {
          if (getBucketKey(next.keyDigest) !== bucketKey || !isLater(next, bucket)) continue;
          bucket.delete(next.keyDigest);
          bucket.set(next.keyDigest, next);
        }
        return new Map([[bucketKey, encode(VersionBucket, [...bucket.values()].slice(-MAX_BUCKET_RECORDS))]]);
      });
    await Promise.all([...new Set(changed.map(({ keyDigest }) => getBucketKey(keyDigest)))].map(updateBucket));
  }

  #digestKey(key: string): Hex {
    return computeDigest(this.logId, hashKey(key));
  }

  #summarizeRecord({ key, version, operationId, valueHash }: Write): SeenRecord {
    return { keyDigest: this.#digestKey(key), version, digest: computeDigest(operationId, valueHash) };
  }
}
