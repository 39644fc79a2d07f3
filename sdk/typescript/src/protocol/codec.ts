// Combinators for the canonical encoding. A layout is stated once and yields
// the encoder, the decoder and the TypeScript type.
import { bytesToHex, decodeText, encodeText, type Hex, hexToBytes } from "./bytes.js";
import { check, describeError } from "./check.js";
import { Reader, Writer } from "./stream.js";

/** The version of every signed and stored format. */
export const FORMAT_VERSION = 1;

type Fields = Record<string, unknown>;

/** The layout of a T. `siblings` holds the earlier fields of the enclosing struct. */
export interface Codec<T> {
  write(writer: Writer, value: T, siblings?: Fields): void;
  read(reader: Reader, siblings?: Fields): T;
}

/** The type that a codec codes. */
export type Infer<C> = C extends Codec<infer T> ? T : never;

type InferFields<Shape> = { [Name in keyof Shape]: Infer<Shape[Name]> };

/** Returns the encoding of `value`. Limits are enforced by {@link decode} only. */
export function encode<T>(codec: Codec<T>, value: NoInfer<T>): Uint8Array<ArrayBuffer> {
  const writer = new Writer();
  codec.write(writer, value);
  return writer.getBytes();
}

/** Decodes all of `input`. Byte strings in the result are views of it. */
export function decode<T>(codec: Codec<T>, input: Uint8Array): T {
  const reader = new Reader(input);
  const value = codec.read(reader);
  check(reader.remainingCount === 0, `${reader.remainingCount} trailing bytes`);
  return value;
}

/** Codes a T as the `Encoded` that it converts to. */
function convert<Encoded, T>(codec: Codec<Encoded>, parse: (encoded: Encoded) => T, format: (value: T) => Encoded): Codec<T> {
  return {
    write: (writer, value) => codec.write(writer, format(value)),
    read: (reader) => parse(codec.read(reader)),
  };
}

/** Rejects a decoded value for which `isValid` is false. */
export function refine<T>(codec: Codec<T>, isValid: (value: T) => boolean, message: string): Codec<T> {
  const parse = (value: T) => {
    check(isValid(value), message);
    return value;
  };
  return convert(codec, parse, (value) => value);
}

/** Encodes `fallback` for a field that a JSON document omits. */
export function withDefault<T>(codec: Codec<T>, fallback: T): Codec<T> {
  return { write: (writer, value) => codec.write(writer, value ?? fallback), read: (reader) => codec.read(reader) };
}

/** An integer of at most `limit`. */
export function boundedUint(limit: number): Codec<number> {
  return { write: (writer, value) => writer.writeUint(value), read: (reader) => reader.readUint(limit) };
}

/** An integer of at most 2^53 - 1. */
export const uint = boundedUint(Number.MAX_SAFE_INTEGER);

/** One byte, 0 or 1. */
export const bool = convert(boundedUint(1), Boolean, (value) => {
  check(typeof value === "boolean", "expected true or false");
  return Number(value);
});

/** Exactly `length` bytes. */
export function fixed(length: number): Codec<Hex> {
  return {
    write(writer, value) {
      if (typeof value !== "string" || value.length !== 2 * length) throw new Error(`expected ${2 * length} hexadecimal digits`);
      writer.writeBytes(hexToBytes(value));
    },
    read: (reader) => bytesToHex(reader.readBytes(length)),
  };
}

/** A SHA-256 digest. */
export const hash = fixed(32);
/** An Ed25519 public key. */
export const publicKey = fixed(32);
/** An Ed25519 signature. */
export const signature = fixed(64);

/** A length of at most `limit`, then the bytes. */
export function bytes(limit: number): Codec<Uint8Array> {
  return {
    write(writer, value) {
      writer.writeUint(value.length);
      writer.writeBytes(value);
    },
    read: (reader) => reader.readBytes(reader.readUint(limit)),
  };
}

/** {@link bytes}, held as hexadecimal. */
export function hexBytes(limit: number): Codec<Hex> {
  return convert(bytes(limit), bytesToHex, hexToBytes);
}

/** {@link bytes}, held as text. */
export function string(limit: number): Codec<string> {
  return convert(bytes(limit), decodeText, encodeText);
}

/** The position of a name in `names`, counted from 1. */
export function enumeration<const Name extends string>(names: readonly Name[]): Codec<Name> {
  const parse = (position: number) => {
    const name = names[position - 1];
    if (name === undefined) throw new Error(`alternative ${position} is outside 1 to ${names.length}`);
    return name;
  };
  return convert(uint, parse, (name) => names.indexOf(name) + 1);
}

/** A count of at most `limit`, then each element. */
export function list<T>(element: Codec<T>, limit: number): Codec<T[]> {
  return {
    write(writer, values) {
      check(Array.isArray(values), "expected a list");
      writer.writeUint(values.length);
      for (const value of values) element.write(writer, value);
    },
    read: (reader) => Array.from({ length: reader.readUint(limit) }, () => element.read(reader)),
  };
}

/** A presence flag, then the value if it is present. */
export function optional<T>(codec: Codec<T>): Codec<T | undefined> {
  return {
    write(writer, value) {
      bool.write(writer, value !== undefined);
      if (value !== undefined) codec.write(writer, value);
    },
    read: (reader) => (bool.read(reader) ? codec.read(reader) : undefined),
  };
}

/** The last field of a stored value, which takes no byte if it is undefined. */
export function trailing<T>(codec: Codec<T>): Codec<T | undefined> {
  return {
    write: (writer, value) => value !== undefined && codec.write(writer, value),
    read: (reader) => (reader.remainingCount > 0 ? codec.read(reader) : undefined),
  };
}

/** A struct field that is coded only if `isPresent` holds for the earlier fields, and is otherwise `absent`. */
export function conditional<T, Absent>(isPresent: (siblings: Fields) => boolean, codec: Codec<T>, absent: Absent): Codec<T | Absent> {
  return {
    write(writer, value, siblings = {}) {
      if (isPresent(siblings)) codec.write(writer, value as T);
    },
    read: (reader, siblings = {}) => (isPresent(siblings) ? codec.read(reader) : absent),
  };
}

/** The fields of `shape`, in order. An error names the path of the field. */
export function struct<Shape extends Record<string, Codec<unknown>>>(shape: Shape): Codec<InferFields<Shape>> {
  const entries = Object.entries(shape);
  const visitFields = (visit: (name: string, codec: Codec<unknown>) => void) => {
    for (const [name, codec] of entries) {
      try {
        visit(name, codec);
      } catch (error) {
        throw new Error(`${name}: ${describeError(error)}`, { cause: error });
      }
    }
  };
  return {
    write: (writer, value) => visitFields((name, codec) => codec.write(writer, value[name], value)),
    read(reader) {
      const value: Fields = {};
      visitFields((name, codec) => (value[name] = codec.read(reader, value)));
      return value as InferFields<Shape>;
    },
  };
}

/** The fields of `first`, then those of `second`, in one object. */
export function merge<First, Second>(first: Codec<First>, second: Codec<Second>): Codec<First & Second> {
  return {
    write(writer, value) {
      first.write(writer, value);
      second.write(writer, value);
    },
    read: (reader) => ({ ...first.read(reader), ...second.read(reader) }),
  };
}

/** The position of the one field of `shape` that is set, counted from 1, then that field. */
export function union<Shape extends Record<string, Codec<unknown>>>(shape: Shape): Codec<Partial<InferFields<Shape>>> {
  const names = Object.keys(shape);
  const tag = enumeration(names);
  return {
    write(writer, value) {
      const name = names.find((candidate) => value[candidate] !== undefined) ?? "";
      tag.write(writer, name);
      shape[name]?.write(writer, value[name]);
    },
    read(reader) {
      const name = tag.read(reader);
      return { [name]: shape[name]?.read(reader) } as Partial<InferFields<Shape>>;
    },
  };
}

/** Throws unless `version` is {@link FORMAT_VERSION}. */
export function checkFormatVersion(version: unknown): void {
  if (version !== FORMAT_VERSION)
    throw new Error(`format version ${String(version)} is not supported; this release reads version ${FORMAT_VERSION}`);
}

/** {@link FORMAT_VERSION}, then the value. */
export function versioned<T>(codec: Codec<T>): Codec<T> {
  return {
    write(writer, value) {
      writer.writeUint(FORMAT_VERSION);
      codec.write(writer, value);
    },
    read(reader) {
      checkFormatVersion(reader.readUint());
      return codec.read(reader);
    },
  };
}
