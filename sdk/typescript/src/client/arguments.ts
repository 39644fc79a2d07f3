// Checks the types of an application's arguments, which a JavaScript caller may get wrong.
import { checkInteger, checkType, TallyrodError } from "../errors.js";
import { isObject } from "../protocol/check.js";
import type { CallOptions, ClientOptions } from "./options.js";
import { selectPolicy } from "./policy.js";
import { WRITE_STATES, type WriteStatus } from "./results.js";

function hasMethods(value: unknown, ...names: string[]): boolean {
  return isObject(value) && names.every((name) => typeof (value as Record<string, unknown>)[name] === "function");
}

/** Throws an `invalid` error unless `options` can open a client. */
export function checkClientOptions(options: ClientOptions): void {
  checkType(isObject(options), "options", options, "an object");
  const { genesis, store, signer, fallback } = options;
  if (!(genesis as Partial<typeof genesis> | undefined)?.id) throw new TallyrodError("invalid", "genesis is not a result of parseGenesis");
  checkInteger("maxOutboxBytes", options.maxOutboxBytes ?? 1, 1);
  selectPolicy(options);
  if (![undefined, "none", "aggregators"].includes(fallback))
    throw new TallyrodError("invalid", `fallback is ${JSON.stringify(fallback)}; expected "none" or "aggregators"`);
  if (!store && typeof indexedDB === "undefined")
    throw new TallyrodError("invalid", 'store is required without IndexedDB; in Node.js, use openClient from "@tallyrod/client/node"');
  checkType(!store || hasMethods(store, "get", "listKeys", "update", "close"), "store", store, "a Store");
  checkType(!signer || (hasMethods(signer, "sign") && /^[\da-f]{64}$/i.test(signer.publicKey)), "signer", signer, "a Signer");
  for (const name of ["transport", "onWriteState", "onAttestation", "onError"] as const)
    checkType(!options[name] || typeof options[name] === "function", name, options[name], "a function");
}

/** Throws an `invalid` error unless `options` is an object with a valid signal or none. */
export function checkCallOptions(options: CallOptions): void {
  checkType(isObject(options), "options", options, "an object");
  checkType(!options.signal || hasMethods(options.signal, "addEventListener"), "signal", options.signal, "an AbortSignal");
}

/** Throws an `invalid` error unless `write` identifies a write. */
export function checkWriteStatus(write: WriteStatus): void {
  const isValid = isObject(write) && WRITE_STATES.includes(write.state) && typeof write.operationId === "string";
  checkType(isValid, "write", write, "a WriteStatus");
}
