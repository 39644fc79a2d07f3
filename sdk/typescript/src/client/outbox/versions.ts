import { getRegistrationKey, hasFormat2, type Write } from "../../protocol/write.js";
import type { Outbox } from "./outbox.js";

interface KnownVersion {
  version: number;
  seenAt: number;
}

/** Holds recently seen versions of keys. When its newer half is full, it discards the older half. */
export class VersionCache {
  /** When the monotonic clock was last found to have stood still, so that every earlier version may be older than it shows. */
  suspendedAt = 0;
  #newer = new Map<string, KnownVersion>();
  #older = new Map<string, KnownVersion>();

  constructor(private readonly capacity: number) {}

  /** An unknown key has version 0 and an infinite age. */
  findVersion(key: string): KnownVersion {
    return this.#newer.get(key) ?? this.#older.get(key) ?? { version: 0, seenAt: -Infinity };
  }

  /** Never lowers the version of `key`. */
  addVersion(key: string, version: number, seenAt: number): void {
    const previous = this.findVersion(key);
    if (!this.#newer.has(key) && this.#newer.size >= this.capacity >> 1)
      [this.#newer, this.#older] = [new Map<string, KnownVersion>(), this.#newer];
    this.#newer.set(key, { version: Math.max(version, previous.version), seenAt });
  }

  /** Forgets `key`. */
  removeVersion(key: string): void {
    this.#newer.delete(key);
    this.#older.delete(key);
  }
}

/** Reports whether `known` lets a write be signed without a read. */
export function isRecent(outbox: Outbox, known: KnownVersion): boolean {
  return outbox.now - known.seenAt < outbox.versionLifetimeMs;
}

/** Takes the version of `key` from a verified response. */
export function recordVersion(outbox: Outbox, key: string, version: number): void {
  outbox.keyVersions.addVersion(key, version, outbox.now);
  const queue = outbox.queues.get(key);
  if (!queue) return;
  queue.version = Math.max(queue.version, version);
  queue.isVersionRecent = true;
}

/** Reports whether a write of `key` may be sent without another read. */
export function isVersionFresh(outbox: Outbox, key: string): boolean {
  const { seenAt } = outbox.keyVersions.findVersion(key);
  const maxAgeMs = hasFormat2(outbox.logBinding) ? outbox.versionLifetimeMs : outbox.maxSentVersionAgeMs;
  return seenAt >= outbox.keyVersions.suspendedAt && outbox.now - seenAt < maxAgeMs;
}

/** Returns the registration version with which the signer writes `key`, if that is known. */
export function findRegistration(outbox: Outbox, key: string): number | undefined {
  const known = outbox.registrations.findVersion(getRegistrationKey(key) ?? "");
  return outbox.isOwner ? 0 : isRecent(outbox, known) ? known.version : undefined;
}

/** Takes the record of `registrationKey`, and reports whether it names the signer. */
export function recordRegistration(outbox: Outbox, registrationKey: string, registration: Write | undefined): boolean {
  const isRegistered = registration !== undefined && !registration.tombstone && registration.valueHash === outbox.signerHash;
  if (isRegistered) outbox.registrations.addVersion(registrationKey, registration.version, outbox.now);
  else outbox.registrations.removeVersion(registrationKey);
  return isRegistered;
}
