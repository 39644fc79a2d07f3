import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { test } from "node:test";
import { NetworkFacts } from "../src/client/network.js";
import { convertEntry, encodeRecord, getPendingPrefix, NO_PREDECESSOR, OutboxEntry, Outcomes } from "../src/client/outbox-entry.js";
import { ScheduledAttestation } from "../src/client/schedule.js";
import { createSession, deriveAttestationKey, keepReceipt, State, StoredReceipt } from "../src/client/session.js";
import { bytesToHex } from "../src/protocol/bytes.js";
import { type Codec, decode, encode } from "../src/protocol/codec.js";

const fixtureUrl = new URL("formats.json", import.meta.url);

// Every field has its own value, so that a layout which reorders two of them encodes differently.
let counter = 0;
const getNumber = () => ++counter;
const getHex = (byteCount = 32) =>
  getNumber()
    .toString(16)
    .padStart(2 * byteCount, "0");
const createHead = () => ({ size: getNumber(), root: getHex() });
const createCheckpoint = () => ({ ...createHead(), signature: getHex(64) });
const createRange = () => ({ firstNumber: getNumber(), endNumber: getNumber() });
const createEndpoint = () => ({ url: `https://host-${getNumber()}`, publicKey: getHex() });

const write = {
  key: "key",
  version: getNumber(),
  tombstone: false,
  valueHash: getHex(),
  registrationVersion: getNumber(),
  operationId: getHex(16),
  signer: getHex(),
  signature: getHex(64),
};

const outboxWrite: OutboxEntry = {
  write,
  valueByteCount: getNumber(),
  state: "saved",
  predecessorId: undefined,
  hasForcedCopy: undefined,
  orderingFacts: undefined,
  order: undefined,
  facts: undefined,
  receipt: { log: getHex(), head: createHead(), index: getNumber(), leafHash: getHex() },
};

const receipt = {
  checkpoint: createCheckpoint(),
  index: getNumber(),
  entry: { timestampMs: getNumber(), stateRoot: getHex(), write, readsRoot: "00".repeat(32) },
  proof: { cuts: [getNumber()], hashes: [getHex()] },
  key: "key",
  state: undefined,
  read: undefined,
};

const state: State = {
  ledger: getHex(),
  seed: getHex(),
  configurations: [
    {
      sequence: getNumber(),
      descriptor: { directory: "name", owner: getHex(), generation: getNumber(), serverKey: getHex(), initialStateRoot: getHex() },
      firstEpoch: getNumber(),
      servers: [createEndpoint()],
      aggregatorGroups: [[createEndpoint()]],
    },
  ],
  session: {
    log: getHex(),
    views: [{ checkpoint: createCheckpoint(), frontier: [getHex()] }],
    unlinkedViews: [createCheckpoint()],
    operations: { size: 1, hashes: [getHex()] },
    rejectedCount: getNumber(),
    isUnattested: true,
    violation: "violation",
    receipts: createRange(),
  },
  attestations: [
    {
      attestation: {
        log: getHex(),
        client: getHex(),
        operations: createHead(),
        rejectedCount: getNumber(),
        views: [createCheckpoint()],
        signature: getHex(64),
      },
      receipts: createRange(),
      isPosted: true,
    },
  ],
};

/** Returns the encoding of `value`, after checking that it decodes, and that the same bytes with version 2 are refused. */
function encodeVersioned<T>(codec: Codec<T>, value: T): string {
  const encoded = encode(codec, value);
  assert.deepEqual(decode(codec, encoded), value);
  assert.throws(() => decode(codec, Uint8Array.of(2, ...encoded.subarray(1))), /format version 2 is not supported/);
  return bytesToHex(encoded);
}

test("the stored formats match their fixture, which UPDATE_FORMATS=1 rewrites", () => {
  const order = { sequence: 101, knownVersion: 102, isUnconditional: true, isConfirmed: false, previousReceipt: outboxWrite.receipt };
  const flagNames = [
    "isQueued",
    "isReplacement",
    "isDetached",
    "mayBeRetried",
    "isStopped",
    "hasMissingHolder",
    "isCanceled",
    "isRepeated",
  ];
  const encodeFlag = (setName: string) => {
    const facts = {
      ...Object.fromEntries(flagNames.map((name) => [name, name === setName])),
      copyVersions: [105, 106] as const,
      chainedVersions: [107, 108] as const,
    } as OutboxEntry["facts"];
    return encodeVersioned(OutboxEntry, { ...outboxWrite, predecessorId: NO_PREDECESSOR, order, facts }).slice(-32);
  };
  const formats = {
    state: encodeVersioned(State, state),
    write: encodeVersioned(OutboxEntry, outboxWrite),
    receipt: encodeVersioned(StoredReceipt, receipt),
    receiptKey: keepReceipt(createSession(state.session.log, 1), new Map(), receipt).storeKey,
    queuedWrite: encodeVersioned(OutboxEntry, { ...outboxWrite, state: "queued", receipt: undefined, predecessorId: getHex(16) }),
    pendingPrefix: getPendingPrefix("key"),
    outcomes: encodeVersioned(Outcomes, [
      { operationId: write.operationId, version: write.version, state: outboxWrite.state, receipt: outboxWrite.receipt },
    ]),
    network: encodeVersioned(NetworkFacts, {
      checkedLog: getHex(),
      retiredLog: getHex(),
      epoch: getNumber(),
      roundTripMs: getNumber(),
      edges: { log: getHex(), digest: getHex(), endpoints: [createEndpoint()] },
      checkedSequence: 65,
      unverifiedEpochs: undefined,
    }),
    attestationKey: deriveAttestationKey(state.seed, state.session.receipts).publicKey,
    entry: encodeVersioned(OutboxEntry, {
      ...outboxWrite,
      predecessorId: NO_PREDECESSOR,
      order,
    }),
    schedule: bytesToHex(encode(ScheduledAttestation, { epoch: 103, unixMs: 104 })),
    entryFacts: flagNames.map(encodeFlag).join(),
    forcedEntry: encodeVersioned(OutboxEntry, {
      ...decode(OutboxEntry, encodeRecord(convertEntry(outboxWrite, false))),
      hasForcedCopy: false,
      orderingFacts: {
        forcedCopy: { ...write, version: 109 },
        precedesForcedCopy: true,
        isForcedOnly: false,
        hasGap: true,
        conditionalVersion: undefined,
      },
    }),
    releasedEntry: bytesToHex(encodeRecord({ ...convertEntry(outboxWrite, false), isUnconditional: true, conditionalVersion: 110 })),
  };
  if (process.env.UPDATE_FORMATS) writeFileSync(fixtureUrl, `${JSON.stringify(formats, undefined, 2)}\n`);
  assert.deepEqual(formats, JSON.parse(readFileSync(fixtureUrl, "utf8")));
});
