import { check } from "./check.js";

/** A growing output buffer. */
export class Writer {
  #buffer = new Uint8Array(256);
  #length = 0;

  /** Appends `bytes`. */
  writeBytes(bytes: ArrayLike<number>): void {
    const end = this.#length + bytes.length;
    if (end > this.#buffer.length) {
      // The spare capacity takes the fields after a large value without a second copy of it.
      const grown = new Uint8Array(end + Math.max(this.#length, 256));
      grown.set(this.getBytes());
      this.#buffer = grown;
    }
    this.#buffer.set(bytes, this.#length);
    this.#length = end;
  }

  /** Appends `value` as minimal unsigned LEB128. */
  writeUint(value: number): void {
    if (!Number.isSafeInteger(value) || value < 0) throw new Error(`${JSON.stringify(value)} is not an integer from 0 to 2^53 - 1`);
    const bytes = [];
    for (; value >= 128; value = Math.floor(value / 128)) bytes.push((value % 128) + 128);
    this.writeBytes([...bytes, value]);
  }

  /** Returns a view of everything written. */
  getBytes(): Uint8Array<ArrayBuffer> {
    return this.#buffer.subarray(0, this.#length);
  }
}

/** A cursor over untrusted input. */
export class Reader {
  #offset = 0;

  constructor(private readonly input: Uint8Array) {}

  /** The number of unread bytes. */
  get remainingCount(): number {
    return this.input.length - this.#offset;
  }

  /** Returns a view of the next `length` bytes. */
  readBytes(length: number): Uint8Array {
    if (length > this.remainingCount) throw new Error(`input ends ${length - this.remainingCount} bytes early`);
    return this.input.subarray(this.#offset, (this.#offset += length));
  }

  /** Reads a minimal unsigned LEB128 integer of at most `limit`. */
  readUint(limit = Number.MAX_SAFE_INTEGER): number {
    for (let value = 0, scale = 1; ; scale *= 128) {
      const byte = this.input[this.#offset++];
      check(byte !== undefined && scale <= 2 ** 49 && (byte > 0 || scale === 1), "integer is truncated, padded or too long");
      value += (byte % 128) * scale;
      if (value > limit) throw new Error(`integer ${value} exceeds the limit ${limit}`);
      if (byte < 128) return value;
    }
  }
}
