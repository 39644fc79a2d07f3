// Synchronous SHA-256 and SHA-512 (FIPS 180-4). WebCrypto's are asynchronous, and a library's exceed the bundle's size limit (journal/typescript-bundle.md).
const MASK_64 = (1n << 64n) - 1n;

const primes: bigint[] = [];
for (let candidate = 2n; primes.length < 80; candidate++) if (primes.every((prime) => candidate % prime)) primes.push(candidate);

/** Returns the first 64 bits of the fraction of a root of `prime`. */
function computeRootFraction(prime: bigint, degree: bigint): bigint {
  let root = 0n;
  for (let bit = 1n << 66n; bit; bit >>= 1n) if ((root + bit) ** degree <= prime << (64n * degree)) root += bit;
  return root & MASK_64;
}

const INITIAL_STATE_64 = primes.slice(0, 8).map((prime) => computeRootFraction(prime, 2n));
const ROUND_CONSTANTS_64 = primes.map((prime) => computeRootFraction(prime, 3n));
const getHighWords = (values: bigint[]) => Int32Array.from(values, (value) => Number(value >> 32n));
const INITIAL_STATE_32 = getHighWords(INITIAL_STATE_64);
const ROUND_CONSTANTS_32 = getHighWords(ROUND_CONSTANTS_64);

type State<Word> = [Word, Word, Word, Word, Word, Word, Word, Word];

// Allocating these would take longer than hashing a tree node.
const block = new Uint8Array(128);
const blockView = new DataView(block.buffer);
const state32 = new Int32Array(8);
const schedule32 = new Int32Array(64);

/** Calls `compressBlock` with each `blockLength` bytes of the padded `data` at the start of `block`. */
function forEachBlock(data: Uint8Array, blockLength: number, compressBlock: () => void): void {
  for (let offset = 0, isLast = false; !isLast; offset += blockLength) {
    const remainingCount = data.length - offset;
    for (let index = 0; index < blockLength; index++)
      block[index] = index < remainingCount ? (data[offset + index] as number) : index > remainingCount ? 0 : 0x80;
    isLast = remainingCount < blockLength - blockLength / 8;
    if (isLast) {
      blockView.setUint32(blockLength - 8, data.length / 2 ** 29);
      blockView.setUint32(blockLength - 4, data.length * 8);
    }
    compressBlock();
  }
}

const rotate32 = (word: number, bitCount: number) => (word >>> bitCount) | (word << -bitCount);
/** The bits above the 64th are not cleared. */
const rotate64 = (word: bigint, bitCount: bigint) => (word >> bitCount) | (word << (64n - bitCount));

function compressBlock32(): void {
  let a = state32[0] as number,
    b = state32[1] as number,
    c = state32[2] as number,
    d = state32[3] as number,
    e = state32[4] as number,
    f = state32[5] as number,
    g = state32[6] as number,
    h = state32[7] as number;
  for (let round = 0; round < 64; round++) {
    if (round < 16) {
      schedule32[round] = blockView.getInt32(4 * round);
    } else {
      const early = schedule32[round - 15] as number;
      const late = schedule32[round - 2] as number;
      schedule32[round] =
        (schedule32[round - 16] as number) +
        (schedule32[round - 7] as number) +
        (rotate32(early, 7) ^ rotate32(early, 18) ^ (early >>> 3)) +
        (rotate32(late, 17) ^ rotate32(late, 19) ^ (late >>> 10));
    }
    const first =
      (h +
        (rotate32(e, 6) ^ rotate32(e, 11) ^ rotate32(e, 25)) +
        ((e & f) ^ (~e & g)) +
        (ROUND_CONSTANTS_32[round] as number) +
        (schedule32[round] as number)) |
      0;
    const second = (rotate32(a, 2) ^ rotate32(a, 13) ^ rotate32(a, 22)) + ((a & b) ^ (a & c) ^ (b & c));
    h = g;
    g = f;
    f = e;
    e = (d + first) | 0;
    d = c;
    c = b;
    b = a;
    a = (first + second) | 0;
  }
  [a, b, c, d, e, f, g, h].forEach((word, index) => (state32[index] = (state32[index] as number) + word));
}

/** Returns the SHA-256 of `data`. */
export function sha256(data: Uint8Array): Uint8Array<ArrayBuffer> {
  state32.set(INITIAL_STATE_32);
  forEachBlock(data, 64, compressBlock32);
  state32.forEach((word, index) => blockView.setInt32(4 * index, word));
  return block.slice(0, 32);
}

/** Returns the SHA-512 of `data`. It is slow, and serves only the short messages of Ed25519. */
export function sha512(data: Uint8Array): Uint8Array<ArrayBuffer> {
  let state = INITIAL_STATE_64;
  const schedule = new BigUint64Array(80);
  forEachBlock(data, 128, () => {
    let [a, b, c, d, e, f, g, h] = state as State<bigint>;
    for (let round = 0; round < 80; round++) {
      if (round < 16) {
        schedule[round] = blockView.getBigUint64(8 * round);
      } else {
        const early = schedule[round - 15] as bigint;
        const late = schedule[round - 2] as bigint;
        schedule[round] =
          (schedule[round - 16] as bigint) +
          (schedule[round - 7] as bigint) +
          (rotate64(early, 1n) ^ rotate64(early, 8n) ^ (early >> 7n)) +
          (rotate64(late, 19n) ^ rotate64(late, 61n) ^ (late >> 6n));
      }
      const first =
        h +
        (rotate64(e, 14n) ^ rotate64(e, 18n) ^ rotate64(e, 41n)) +
        ((e & f) ^ (~e & g)) +
        (ROUND_CONSTANTS_64[round] as bigint) +
        (schedule[round] as bigint);
      const second = (rotate64(a, 28n) ^ rotate64(a, 34n) ^ rotate64(a, 39n)) + ((a & b) ^ (a & c) ^ (b & c));
      [a, b, c, d, e, f, g, h] = [(first + second) & MASK_64, a, b, c, (d + first) & MASK_64, e, f, g];
    }
    state = [a, b, c, d, e, f, g, h].map((word, index) => ((state[index] as bigint) + word) & MASK_64);
  });
  state.forEach((word, index) => blockView.setBigUint64(8 * index, word));
  return block.slice(0, 64);
}
