// The JSON form of protocol values: snake_case names, null for an empty list, and no absent fields.
import { ZERO_HASH } from "./bytes.js";
import { check } from "./check.js";

/** A parsed JSON object. */
export type JsonObject = Record<string, unknown>;

const OMITTED_IF_ZERO = new Set(["readsRoot", "audited", "convictionIndex", "unaccounted"]);
const STRING_OR_NUMBER = /"[^"\\]*(?:\\.[^"\\]*)*"|-?\d[\d.eE+-]*/g;

/** Reports whether `value` is an object or a list. */
export function isContainer(value: unknown): value is JsonObject {
  return typeof value === "object" && value !== null;
}

/** Parses a JSON object, with or without a byte-order mark, whose numbers are all written as unsigned integers. */
export function parseJson(text: string): JsonObject {
  const tree: unknown = JSON.parse(text.replace(/^\ufeff/, ""));
  check(isContainer(tree), "expected a JSON object");
  for (const [token] of text.matchAll(STRING_OR_NUMBER)) {
    if (!/^("|\d+$)/.test(token)) throw new Error(`number ${token} is not an unsigned integer`);
  }
  return tree;
}

/** Counts the names, strings and numbers in valid JSON. Unlike a parsed tree, the count reveals a repeated field. */
export function countTokens(text: string): number {
  return text.match(STRING_OR_NUMBER)?.length ?? 0;
}

/** Renames the fields of `tree` to camelCase. A round trip through a codec then checks their types. */
export function convertFromJson(tree: unknown): unknown {
  if (Array.isArray(tree)) return tree.map(convertFromJson);
  if (!isContainer(tree)) return tree;
  const renameField = (name: string) => name.replace(/_([a-z])/g, (_, letter: string) => letter.toUpperCase());
  return Object.fromEntries(Object.entries(tree).map(([name, value]) => [renameField(name), convertFromJson(value)]));
}

function isZero(value: unknown): boolean {
  return isContainer(value)
    ? Object.values(value).every(isZero) && !(Array.isArray(value) && value.length > 0)
    : value === 0 || value === ZERO_HASH;
}

/** Returns the JSON tree of a decoded value. Like Go, it shows each byte that is not UTF-8 as U+FFFD. */
export function convertToJson(value: unknown): unknown {
  if (typeof value === "string") return value.replace(/\p{Surrogate}/gu, "\ufffd");
  if (Array.isArray(value)) return value.length > 0 ? value.map(convertToJson) : null;
  if (!isContainer(value)) return value;
  const fields = Object.entries(value).filter(([name, field]) => field !== undefined && !(OMITTED_IF_ZERO.has(name) && isZero(field)));
  return Object.fromEntries(fields.map(([name, field]) => [name.replace(/[A-Z]/g, "_$&").toLowerCase(), convertToJson(field)]));
}

/** Returns the path of the first field of `stated` that `expected` lacks or for which `isEqual` is false. */
export function findMismatch(
  stated: unknown,
  expected: unknown,
  isEqual: (stated: unknown, expected: unknown) => boolean,
  path = "$",
): string | undefined {
  if (!isContainer(stated) || !isContainer(expected)) return isEqual(stated, expected) ? undefined : path;
  if (Array.isArray(stated) !== Array.isArray(expected)) return path;
  for (const [name, field] of Object.entries(stated)) {
    const fieldPath = `${path}.${name}`;
    const mismatch = Object.hasOwn(expected, name) ? findMismatch(field, expected[name], isEqual, fieldPath) : fieldPath;
    if (mismatch) return mismatch;
  }
  return undefined;
}
