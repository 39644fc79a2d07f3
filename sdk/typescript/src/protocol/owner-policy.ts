import { type Hex, hexToBytes } from "./bytes.js";
import { check, isFulfilled, tryCall } from "./check.js";
import { decode, encode, hash, type Infer, list, merge, publicKey, signature, struct, uint } from "./codec.js";
import { buildStatement } from "./hash.js";
import type { Log } from "./log.js";
import { ANY_VERSION, type KeyQuery } from "./receipt.js";
import { validatePublicKey, verifySignature } from "./signature.js";
import type { Write } from "./write.js";

const MAX_ROOT_KEYS = 7;
const MAX_POLICY_SEQUENCE = 1024;
/** The number of policies in one read. */
const PAGE_SIZE = 16;

const PolicyFields = struct({
  ledger: hash,
  directory: hash,
  sequence: uint,
  roots: list(publicKey, MAX_ROOT_KEYS),
  threshold: uint,
  onlineKey: publicKey,
});
const SignedPolicy = merge(PolicyFields, struct({ approvals: list(struct({ signer: publicKey, signature }), 2 * MAX_ROOT_KEYS) }));
type SignedPolicy = Infer<typeof SignedPolicy>;

/** Says who acts as the directory's owner: `onlineKey` signs its writes, and `threshold` of the `roots` the next policy. */
export type OwnerPolicy = Pick<SignedPolicy, "sequence" | "roots" | "threshold" | "onlineKey">;

/** Returns the policy under which the first key acts alone. */
export function getInitialPolicy({ descriptor: { owner } }: Log): OwnerPolicy {
  return { sequence: 0, roots: [owner], threshold: 1, onlineKey: owner };
}

/** Returns the key of the policy with `sequence`. */
export function formatPolicyKey(sequence: number): string {
  return `\0owner-${sequence}`;
}

/** Returns the policy that `record` stores, or undefined if it stores none. */
export function decodePolicy(record: Write | undefined): SignedPolicy | undefined {
  const policy = tryCall(() => decode(SignedPolicy, hexToBytes(record?.policy ?? "")));
  return policy && record?.key === formatPolicyKey(policy.sequence) && record.version === 1 && !record.registrationVersion
    ? policy
    : undefined;
}

/** Returns the policy of `record`, and throws unless it may follow `previous`. */
async function verifyPolicy(log: Log, previous: OwnerPolicy, record: Write): Promise<OwnerPolicy> {
  const next = decodePolicy(record);
  const problem = `owner policy ${previous.sequence + 1} is invalid`;
  check(next?.directory === log.directoryId && next.sequence === previous.sequence + 1 && next.sequence <= MAX_POLICY_SEQUENCE, problem);
  const keys = new Set([...next.roots, next.onlineKey]);
  check(next.threshold > 0 && keys.size > next.roots.length, problem);
  keys.forEach(validatePublicKey);
  const statement = buildStatement("owner policy", encode(PolicyFields, next));
  const hasSigned = async (root: Hex) => {
    const approval = next.approvals.find(({ signer }) => signer === root);
    return approval && verifySignature(root, statement, approval.signature);
  };
  for (const { roots, threshold } of [previous, next])
    check((await Promise.all(roots.map(hasSigned))).filter(Boolean).length >= threshold, problem);
  return next;
}

/** Reports whether `latest` allows `write`, which it does for any write of a publisher. */
export async function hasOwnerAuthority(log: Log, latest: OwnerPolicy, write: Write): Promise<boolean> {
  return write.policy ? isFulfilled(verifyPolicy(log, latest, write)) : write.registrationVersion > 0 || write.signer === latest.onlineKey;
}

/** Makes `log` accept the records of every online key. Policies verify themselves from the first key, so `readPage` needs no receipt. */
export async function learnPolicies(log: Log, readPage: (queries: KeyQuery[]) => Promise<(Write | undefined)[]>): Promise<void> {
  for (let policy = getInitialPolicy(log); ;) {
    const keys = Array.from({ length: PAGE_SIZE }, (_, index) => formatPolicyKey(policy.sequence + 1 + index));
    const records = await readPage(keys.map((key) => ({ key, knownVersion: ANY_VERSION })));
    for (let index = 0; index < PAGE_SIZE; index++) {
      const record = records[index];
      if (!record) return;
      log.ownerKeys.add((policy = await verifyPolicy(log, policy, record)).onlineKey);
    }
  }
}
