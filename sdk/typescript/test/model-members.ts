// The aggregators' side of the outbox's model: four members of which one may lie, and that make the provider apply a copy in time.
import type { MemberAnswer, MemberClaim } from "../src/client/outbox/forced-copy.js";
import type { ForceRound } from "../src/client/outbox/forcing.js";
import type { Scope } from "../src/concurrency/scope.js";
import type { Write } from "../src/protocol/write.js";
import { type ModelProvider, REGISTRATION_KEY } from "./model-provider.js";
import { sleep } from "./virtual-time.js";

const QUORUM = 3;

function createClaim(provider: ModelProvider, { key, version, operationId, offeredCopy }: ForceRound): MemberClaim {
  const keyVersion = provider.getVersion(key);
  // An offer also counts a record that is neither signed nor confirmed.
  const isUnsigned = offeredCopy?.operationId === operationId && version === keyVersion && provider.drawFault("loss", 4);
  return {
    version: keyVersion,
    registrationVersion: provider.getVersion(REGISTRATION_KEY),
    isTombstone: !!provider.listRecords(key).at(-1)?.tombstone,
    writeNonce: provider.log.getBinding()?.nonce ?? 0,
    hasOperation:
      version > 0 &&
      version <= keyVersion &&
      (isUnsigned || (provider.findHolder(key, version)?.operationId ?? operationId) === operationId),
    isAcknowledged: !!offeredCopy && provider.isValidWrite(offeredCopy),
  };
}

/** Answers `round`, unless the provider has no members. `onOffer` gets a copy as soon as it is sent. */
export async function askModelMembers(
  provider: ModelProvider,
  scope: Scope,
  round: ForceRound,
  onOffer: (copy: Write) => void,
): Promise<Omit<MemberAnswer, "versionSkip">> {
  const unanswered = { claims: [], quorum: QUORUM };
  if (!provider.hasMembers) return unanswered;
  const { offeredCopy } = round;
  if (offeredCopy) onOffer(offeredCopy);
  await scope.sleep(provider.drawInteger(40));
  if (provider.drawFault("loss", 6) || round.logId !== provider.log.id) return unanswered;
  const claim = createClaim(provider, round);
  if (offeredCopy && claim.isAcknowledged) {
    provider.received.push(offeredCopy);
    void sleep(provider.drawInteger(provider.isHealthy ? 50 : 2000)).then(() => provider.applyWrite(offeredCopy));
  }
  const lie = { ...claim, version: provider.drawInteger(2 * claim.version + 2), hasOperation: !claim.hasOperation, isAcknowledged: true };
  await scope.sleep(provider.drawInteger(40));
  return provider.drawFault("loss", 6)
    ? unanswered
    : { claims: [provider.drawFault("forgery", 2) ? lie : claim, claim, claim, claim], quorum: QUORUM };
}
