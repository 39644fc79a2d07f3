import { type Hex, ZERO_HASH } from "./bytes.js";
import { check, getElement, tryCall } from "./check.js";
import { type Infer, list, publicKey, string, struct, uint, withDefault } from "./codec.js";
import { hashHex } from "./hash.js";
import { LogDescriptor } from "./log.js";
import { validatePublicKey } from "./signature.js";

/** The most aggregators that a group may have. */
export const MAX_GROUP_SIZE = 10;

/** The address and key of a node. A server's key may be zero, which JSON omits. */
export const Endpoint = struct({ url: string(200), publicKey: withDefault(publicKey, ZERO_HASH) });
export type Endpoint = Infer<typeof Endpoint>;

/** Says who serves a log, and who audits it from `firstEpoch` on. `sequence` counts the configurations of the directory. */
export const LogConfiguration = struct({
  sequence: uint,
  descriptor: LogDescriptor,
  firstEpoch: uint,
  servers: list(Endpoint, 32),
  aggregatorGroups: list(list(Endpoint, MAX_GROUP_SIZE), 8),
});
export type LogConfiguration = Infer<typeof LogConfiguration>;

/** Returns 2f + 1 for a group of 3f + 1 aggregators. */
export function getQuorum(group: Endpoint[]): number {
  return group.length - Math.floor((group.length - 1) / 3);
}

/** Returns the aggregators that serve the client with `clientKey`. */
export function selectGroup({ aggregatorGroups }: LogConfiguration, clientKey: Hex): Endpoint[] {
  return getElement(aggregatorGroups, parseInt(hashHex(clientKey).slice(0, 8), 16) % aggregatorGroups.length);
}

function validateUrl({ url }: Endpoint): void {
  check(/^https?:\/\/[^/]/i.test(url) && tryCall(() => new URL(url)), `url ${JSON.stringify(url)} is not an http or https URL`);
}

/** Checks endpoints that vote: each needs a valid key that differs from the others and from `reservedKeys`. */
export function validateMembers(members: Endpoint[], reservedKeys: Hex[]): void {
  const seenKeys = new Set(reservedKeys);
  for (const member of members) {
    validateUrl(member);
    validatePublicKey(member.publicKey);
    check(!seenKeys.has(member.publicKey), `public key ${member.publicKey} is listed twice`);
    seenKeys.add(member.publicKey);
  }
}

/** Checks the descriptor, the endpoints and the group sizes. */
export function validateConfiguration({ descriptor, servers, aggregatorGroups }: LogConfiguration): void {
  check(/^[a-z0-9][a-z0-9.-]*$/.test(descriptor.directory), `directory ${JSON.stringify(descriptor.directory)} is not a valid name`);
  [descriptor.owner, descriptor.serverKey].forEach(validatePublicKey);
  check(servers.length > 0 && aggregatorGroups.length > 0, "servers or aggregator_groups is empty");
  servers.forEach(validateUrl);
  for (const { length } of aggregatorGroups) check(length % 3 === 1, `an aggregator group has ${length} members; expected 3f+1`);
  validateMembers(aggregatorGroups.flat(), [descriptor.serverKey]);
}

/** Returns how many aggregators of `known` are replaced in `next`, or Infinity unless every group keeps its size and 2f + 1 members. */
export function countReplacedMembers(known: LogConfiguration, next: LogConfiguration): number {
  if (next.aggregatorGroups.length !== known.aggregatorGroups.length) return Infinity;
  return known.aggregatorGroups.reduce((total, group, index) => {
    const keys = getElement(next.aggregatorGroups, index).map(({ publicKey }) => publicKey);
    const sharedCount = group.filter(({ publicKey }) => keys.includes(publicKey)).length;
    return keys.length === group.length && sharedCount >= getQuorum(group) ? total + group.length - sharedCount : Infinity;
  }, 0);
}
