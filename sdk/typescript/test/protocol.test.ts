import assert from "node:assert/strict";
import { test } from "node:test";
import {
  Acknowledgment,
  Attestation,
  hashAttestation,
  Operation,
  RelayedAcknowledgments,
  sealDirectAttestation,
  signAttestation,
  verifyAcknowledgment,
} from "../src/protocol/attestation.js";
import { bytesToHex, decodeText, encodeText, type Hex, hexToBytes } from "../src/protocol/bytes.js";
import { getElement, isFulfilled } from "../src/protocol/check.js";
import { type Codec, decode, encode, uint } from "../src/protocol/codec.js";
import { selectGroup } from "../src/protocol/configuration.js";
import {
  Cosigners,
  DetachedConfirmation,
  RelayedBoundaries,
  ReportAnswer,
  ViewReport,
  withConfirmation,
} from "../src/protocol/confirmation.js";
import { ContractState, findCoveringEpoch } from "../src/protocol/contract.js";
import { Evidence, verifyEvidence } from "../src/protocol/evidence.js";
import { hashKey, hashLeaf } from "../src/protocol/hash.js";
import { convertToJson } from "../src/protocol/json.js";
import { appendNode, computeHead, ProvenRanges, RangeProof } from "../src/protocol/merkle.js";
import { Observation } from "../src/protocol/observation.js";
import {
  deriveNonce,
  listViews,
  observeRead,
  ReadRequest,
  ReadResponse,
  verifyRead,
  verifyWrite,
  type View,
  WriteRequest,
  WriteResponse,
} from "../src/protocol/receipt.js";
import { SeedKey, validatePublicKey, verifySignature } from "../src/protocol/signature.js";
import { compareStatuses, LogStatusProof, verifyLogStatus } from "../src/protocol/status.js";
import { findKeyProblem, getRegistrationKey } from "../src/protocol/write.js";
import { genesis, log, type MessageVector, type ReceiptVector, vectors } from "./vectors.js";

const cosigners = new Cosigners(genesis.id, log, genesis.log);

function decodeHex<T>(codec: Codec<T>, encoded: Hex): T {
  const value = decode(codec, hexToBytes(encoded));
  assert.equal(bytesToHex(encode(codec, value)), encoded);
  return value;
}

function isAccepted(check: () => unknown): Promise<boolean> {
  return isFulfilled(Promise.resolve().then(check));
}

/** Compares the judgment of a message, and of every tested bit inversion of a valid one, with the Go code's. */
async function assertSameJudgment<T>(vector: MessageVector, codec: Codec<T>, verify: (message: T) => unknown): Promise<void> {
  const message = decodeHex(codec, vector.message);
  assert.equal(await isAccepted(() => verify(message)), vector.isValid, vector.name);
  const acceptedFlips = [];
  for (let offset = 0; vector.isValid && 2 * offset < vector.message.length; offset++) {
    for (const bit of [0, 7]) {
      const flipped = hexToBytes(vector.message).map((byte, index) => (index === offset ? byte ^ (1 << bit) : byte));
      if (await isAccepted(() => verify(decode(codec, flipped)))) acceptedFlips.push(8 * offset + bit);
    }
  }
  assert.deepEqual(acceptedFlips, vector.acceptedFlips, vector.name);
}

function buildViews({ views, prefix }: ReceiptVector): View[] {
  return views.map((checkpoint, index) => ({ checkpoint, frontier: index === 0 ? prefix : [] }));
}

test("integers have one encoding, up to 2^53 - 1", () => {
  assert.equal(decodeHex(uint, "ffffffffffffff0f"), Number.MAX_SAFE_INTEGER);
  for (const encoded of ["", "80", "8000", "0000", "8080808080808010", "808080808080808001"])
    assert.throws(() => decode(uint, hexToBytes(encoded)), Error, encoded);
});

test("signatures follow ZIP-215", async () => {
  for (const { name, publicKey, message, signature, isValid, isKeyValid } of vectors.signatures) {
    assert.equal(await verifySignature(publicKey, hexToBytes(message), signature), isValid, name);
    assert.equal(await isAccepted(() => validatePublicKey(publicKey)), isKeyValid, name);
  }
});

test("keys keep their bytes, even if they are not UTF-8", () => {
  for (const { bytes, json, hash, isValid, registrationKey } of vectors.keys) {
    const key = decodeText(hexToBytes(bytes));
    const actual = [hashKey(key), convertToJson(key), !findKeyProblem(key), bytesToHex(encodeText(getRegistrationKey(key) ?? ""))];
    assert.deepEqual(actual, [hash, json, isValid, registrationKey], bytes);
  }
});

test("range proofs", async () => {
  for (const vector of vectors.ranges) {
    await assertSameJudgment(vector, RangeProof, (proof) => new ProvenRanges(proof, vector.head));
    if (!vector.isValid) continue;
    assert.equal(
      new ProvenRanges(decodeHex(RangeProof, vector.message), vector.head).getPrefixRoot(vector.firstPrefix.size),
      vector.firstPrefix.root,
    );
  }
});

test("read receipts", async () => {
  for (const vector of vectors.reads) {
    const views = buildViews(vector);
    const request = decodeHex(ReadRequest, vector.request);
    assert.deepEqual([deriveNonce(vector.salt, vector.views.at(-1)), listViews(views)], [request.nonce, request.views]);
    await assertSameJudgment(vector, ReadResponse, (response) => verifyRead(log, views, request, response));
    if (!vector.isValid) continue;
    const response = decodeHex(ReadResponse, vector.message);
    assert.equal(computeHead(await verifyRead(log, views, request, response)).root, response.checkpoint.root);
    assert.equal(bytesToHex(encode(Observation, getElement(observeRead(request, response), 0))), vector.observation);
  }
});

test("write receipts", async () => {
  for (const vector of vectors.writes) {
    const request = decodeHex(WriteRequest, vector.request);
    await assertSameJudgment(vector, WriteResponse, (response) => verifyWrite(log, buildViews(vector), request, response));
  }
});

test("attestations, acknowledgments and direct transactions", async () => {
  for (const vector of vectors.attestations) {
    const key = new SeedKey(vector.seed);
    const operations = { size: 0, hashes: [] };
    for (const operation of vector.operations) appendNode(operations, hashLeaf(encode(Operation, decodeHex(Operation, operation))));
    const { views, rejectedCount } = decodeHex(Attestation, vector.attestation);
    const attestation = signAttestation({ log: log.id, operations: computeHead(operations), rejectedCount, views }, key);
    assert.equal(hashAttestation(attestation), vector.hash);
    assert.equal(bytesToHex(sealDirectAttestation("01".padEnd(64, "0"), attestation, key)), vector.transaction);
    const aggregatorGroups = [[], [], []];
    assert.equal(selectGroup({ ...genesis.log, aggregatorGroups }, key.publicKey), aggregatorGroups[vector.groupIndexOfThree]);
    await assertSameJudgment(vector, Acknowledgment, (acknowledgment) =>
      verifyAcknowledgment(vector.aggregatorKey, attestation, acknowledgment),
    );
  }
});

test("evidence", async () => {
  for (const vector of vectors.evidence) await assertSameJudgment(vector, Evidence, (evidence) => verifyEvidence(log, evidence));
});

test("evidence from every pair of observations", async () => {
  const observations = vectors.observations.map(({ observation }) => decodeHex(Observation, observation));
  const verifyAll = (build: (second: Observation) => Evidence) =>
    Promise.all(observations.map((second) => isFulfilled(verifyEvidence(log, build(second)))));
  for (const [index, served] of observations.entries()) {
    const { staleReads, rollbacks, equivocations } = getElement(vectors.observations, index);
    const { checkpoint } = served;
    assert.deepEqual(await verifyAll((current) => ({ staleRead: { served, current } })), staleReads);
    assert.deepEqual(await verifyAll((answer) => ({ rollback: { view: checkpoint, salt: "00".repeat(32), answer } })), rollbacks);
    assert.deepEqual(
      await verifyAll((current) => ({
        equivocation: { smaller: checkpoint, larger: current.checkpoint, proof: current.proof, served, current },
      })),
      equivocations,
    );
  }
});

test("contract state", () => {
  for (const { state, progress, directReceiptEpoch } of vectors.contractStates) {
    const audit = getElement(decodeHex(ContractState, state).logs, 0);
    assert.deepEqual(
      [convertToJson(audit.progress), audit.directReceipts[0]?.epoch, audit.configurations],
      [progress, directReceiptEpoch, [genesis.log]],
    );
  }
});

test("the covering epoch of a direct attestation", () => {
  const { state, cases } = getElement(vectors.coveringEpochs, 0);
  const audit = getElement(decodeHex(ContractState, state).logs, 0);
  for (const { attestation, epoch } of cases) assert.equal(findCoveringEpoch(audit, decodeHex(Attestation, attestation)), epoch);
});

test("confirmations", async () => {
  for (const vector of vectors.confirmations) {
    await assertSameJudgment(vector, DetachedConfirmation, async (detached) => {
      if ((await cosigners.verifyDetachedConfirmation(vector.view, detached)).size < cosigners.quorum) throw new Error("no quorum");
    });
  }
});

test("a confirmed read of several leaves with shared trie nodes", async () => {
  const vector = getElement(vectors.confirmedReads, 0);
  const [request, response] = [decodeHex(ReadRequest, vector.request), decodeHex(withConfirmation(ReadResponse), vector.response)];
  assert.ok(response.confirmation);
  assert.deepEqual(
    await cosigners.verifyConfirmation(await verifyRead(log, [], request, response), response.confirmation),
    new Set([0, 1, 2]),
  );
  const observations = observeRead(request, response).filter((_, index) => index % 64 === 0);
  assert.deepEqual(
    observations.map((observation) => bytesToHex(encode(Observation, observation))),
    vector.observations,
  );
});

test("the observation of a read with a padded proof has the shortest one", async () => {
  for (const vector of vectors.paddedReads) {
    const [request, response] = [decodeHex(ReadRequest, vector.request), decodeHex(ReadResponse, vector.response)];
    await verifyRead(log, [], request, response);
    assert.equal(bytesToHex(encode(Observation, getElement(observeRead(request, response), 0))), vector.observation);
  }
});

test("reports and their answers", async () => {
  for (const vector of vectors.reportAnswers) {
    const { view, receipts } = decodeHex(ViewReport, vector.report);
    await assertSameJudgment(vector, ReportAnswer, ({ acknowledgments }) =>
      Promise.all(acknowledgments.map((acknowledgment) => cosigners.verifyReportAcknowledgment(view, receipts, acknowledgment))),
    );
  }
});

test("log status proofs and their order", async () => {
  const statuses = vectors.logStatuses.map(({ message }) => decodeHex(LogStatusProof, message).status);
  for (const [index, vector] of vectors.logStatuses.entries()) {
    await assertSameJudgment(vector, LogStatusProof, (proof) => verifyLogStatus(genesis, proof));
    const status = getElement(statuses, index);
    assert.deepEqual(
      [{ conviction_index: 0, ...(convertToJson(status) as object) }, statuses.map((other) => Math.sign(compareStatuses(status, other)))],
      [vector.status, vector.comparisons],
    );
  }
});

test("relayed acknowledgments and boundaries", async () => {
  for (const vector of vectors.relayedAcknowledgments) {
    const attestation = decodeHex(Attestation, vector.attestation);
    await assertSameJudgment(vector, RelayedAcknowledgments, async (relayed) => {
      for (const { member, acknowledgment } of relayed)
        await verifyAcknowledgment(getElement(cosigners.group, member).publicKey, attestation, acknowledgment, genesis.id);
    });
  }
  for (const vector of vectors.relayedBoundaries) {
    await assertSameJudgment(vector, RelayedBoundaries, (relayed) => cosigners.verifyBoundaries(vector.nonce, relayed));
  }
});
