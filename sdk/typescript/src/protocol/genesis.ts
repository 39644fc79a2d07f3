import { type Hex, ZERO_HASH } from "./bytes.js";
import { check, tryCall } from "./check.js";
import {
  bool,
  boundedUint,
  checkFormatVersion,
  decode,
  encode,
  type Infer,
  list,
  merge,
  publicKey,
  string,
  struct,
  uint,
  withDefault,
} from "./codec.js";
import { Endpoint, LogConfiguration, validateConfiguration, validateMembers } from "./configuration.js";
import { buildStatement, hashBytes } from "./hash.js";
import { convertFromJson, convertToJson, findMismatch, parseJson } from "./json.js";
import { validatePublicKey } from "./signature.js";

const MIN_VALIDATORS = 4;
/** The most validators that a ledger may have. */
export const MAX_VALIDATORS = 100;
const MAX_FORK_DEPTH = 6;
const MAX_CONFIRMATION_DEPTH = 512;
const MAX_TRANSACTION_WRITES = 80;
const RFC_3339_TIME = /^(\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d)(\.\d+)?(Z|[+-]\d\d:\d\d)$/;

const parameter = boundedUint(2 ** 20);
const finality = string(16);
const LedgerCounts = struct({
  blockIntervalMs: parameter,
  writesPerBlock: parameter,
  confirmationDepth: boundedUint(MAX_CONFIRMATION_DEPTH),
  epochBlocks: parameter,
  windowBlocks: parameter,
  deadlineBlocks: parameter,
});

/** The fields of genesis.json. The layout serves to check their types. */
const GenesisFile = struct({
  formatVersion: uint,
  devnet: withDefault(bool, false),
  startTime: string(64),
  ledger: merge(struct({ finality }), LedgerCounts),
  validators: list(Endpoint, MAX_VALIDATORS),
  log: LogConfiguration,
});
type GenesisFile = Infer<typeof GenesisFile>;

/** What the ledger ID covers. */
const GenesisIdentity = struct({
  devnet: bool,
  finality,
  validatorKeys: list(publicKey, MAX_VALIDATORS),
  startTimeMs: uint,
  ledger: LedgerCounts,
  log: LogConfiguration,
});

/** The root of trust: a validated genesis file and its ledger ID. */
export interface Genesis extends GenesisFile {
  id: Hex;
}

function validateLedger(ledger: GenesisFile["ledger"]): void {
  check(["quorum", "depth"].includes(ledger.finality), `finality is ${JSON.stringify(ledger.finality)}; expected "quorum" or "depth"`);
  const minimums = {
    blockIntervalMs: 10,
    writesPerBlock: MAX_TRANSACTION_WRITES,
    confirmationDepth: MAX_FORK_DEPTH + 1,
    windowBlocks: 1,
    deadlineBlocks: 1,
    epochBlocks: ledger.windowBlocks + ledger.deadlineBlocks + ledger.confirmationDepth + MAX_FORK_DEPTH,
  };
  for (const name of Object.keys(minimums) as (keyof typeof minimums)[]) {
    check(ledger[name] >= minimums[name], `ledger: ${name} is ${ledger[name]}; expected at least ${minimums[name]}`);
  }
}

/** `Date.parse` alone would read a time without an offset as local time, and move February 30 to March. */
export function parseStartTime(text: string): number {
  const [, dateTime, fraction = ".", offset] = RFC_3339_TIME.exec(text) ?? [];
  const isValid = dateTime && tryCall(() => new Date(`${dateTime}Z`).toISOString().startsWith(dateTime));
  const timeMs = Date.parse(`${dateTime}${fraction.padEnd(4, "0").slice(0, 4)}${offset}`);
  check(isValid && timeMs > 0, `start_time ${JSON.stringify(text)} is not an RFC 3339 time after 1970`);
  return timeMs;
}

/** Decodes and validates the text of a genesis file. */
export function decodeGenesis(text: string): Genesis {
  const stated = parseJson(text);
  checkFormatVersion(stated.format_version);
  const file = decode(GenesisFile, encode(GenesisFile, convertFromJson(stated) as GenesisFile));
  const unknownField = findMismatch(stated, convertToJson(file), () => true);
  check(!unknownField, `unknown field ${unknownField}`);
  const { devnet, ledger, validators, log } = file;
  check(validators.length >= MIN_VALIDATORS, `validators has ${validators.length} entries; expected at least ${MIN_VALIDATORS}`);
  check(log.sequence === 0 && log.firstEpoch === 0, `log.sequence is ${log.sequence} and log.first_epoch is ${log.firstEpoch}; expected 0`);
  validateLedger(ledger);
  validateMembers(validators, []);
  validateConfiguration(log);
  for (const server of log.servers) if (server.publicKey !== ZERO_HASH) validatePublicKey(server.publicKey);
  const identity = {
    devnet,
    finality: ledger.finality,
    validatorKeys: validators.map((validator) => validator.publicKey),
    startTimeMs: parseStartTime(file.startTime),
    ledger,
    log,
  };
  return { ...file, id: hashBytes(buildStatement("genesis", encode(GenesisIdentity, identity))) };
}

/** Returns the least number of validators that always includes a correct one. */
export function getWitnessCount(genesis: Genesis): number {
  return Math.floor(genesis.validators.length / 3) + 1;
}
