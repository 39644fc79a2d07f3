import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { test } from "node:test";
import { NetworkFacts } from "../src/client/network.js";
import { getOutcome, getPendingPrefix, NO_PREDECESSOR, OutboxEntry, OutboxWrite, Outcomes } from "../src/client/outbox-entry.js";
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

const outboxWrite: OutboxWrite = {
  write,
  valueByteCount: getNumber(),
  state: "saved",
  predecessorId: undefined,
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
  const formats = {
    state: encodeVersioned(State, state),
    write: encodeVersioned(OutboxWrite, outboxWrite),
    receipt: encodeVersioned(StoredReceipt, receipt),
    receiptKey: keepReceipt(createSession(state.session.log, 1), new Map(), receipt).storeKey,
    queuedWrite: encodeVersioned(OutboxWrite, { ...outboxWrite, state: "queued", receipt: undefined, predecessorId: getHex(16) }),
    pendingPrefix: getPendingPrefix("key"),
    outcomes: encodeVersioned(Outcomes, [getOutcome(outboxWrite)]),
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
      sequence: 101,
      knownVersion: 102,
      isUnconditional: true,
      isConfirmed: false,
      previousReceipt: outboxWrite.receipt,
    }),
    schedule: bytesToHex(encode(ScheduledAttestation, { epoch: 103, unixMs: 104 })),
  };
  if (process.env.UPDATE_FORMATS) writeFileSync(fixtureUrl, `${JSON.stringify(formats, undefined, 2)}\n`);
  assert.deepEqual(formats, JSON.parse(readFileSync(fixtureUrl, "utf8")));
});
