// The vectors that internal/simulation/vectors generates. `isValid` is the Go code's judgment.
import { readFileSync } from "node:fs";
import type { Hex } from "../src/protocol/bytes.js";
import { getElement } from "../src/protocol/check.js";
import { type Checkpoint, Log } from "../src/protocol/log.js";
import type { TreeHead } from "../src/protocol/merkle.js";
import { parseGenesis } from "../src/verify.js";

/** An encoded message, and the bit positions whose inversion the Go code accepts. */
export interface MessageVector {
  name: string;
  message: Hex;
  isValid: boolean;
  acceptedFlips: number[];
}

/** A response to `request`, which named `views`. */
export interface ReceiptVector extends MessageVector {
  request: Hex;
  views: Checkpoint[];
  prefix: Hex[];
}

/** A JSON document, and replacements of a first occurrence in it. */
export interface DocumentVector {
  text: string;
  edits: { from: string; to: string; isValid: boolean }[];
}

interface Vectors {
  signatures: { name: string; publicKey: Hex; message: Hex; signature: Hex; isValid: boolean; isKeyValid: boolean }[];
  keys: { bytes: Hex; json: string; hash: Hex; isValid: boolean; registrationKey: Hex }[];
  ranges: (MessageVector & { head: TreeHead; firstPrefix: TreeHead })[];
  reads: (ReceiptVector & { salt: Hex; observation?: Hex })[];
  writes: ReceiptVector[];
  attestations: (MessageVector & {
    seed: Hex;
    operations: Hex[];
    attestation: Hex;
    hash: Hex;
    aggregatorKey: Hex;
    groupIndexOfThree: number;
    transaction: Hex;
  })[];
  observations: { observation: Hex; staleReads: boolean[]; rollbacks: boolean[]; equivocations: boolean[] }[];
  evidence: MessageVector[];
  genesisFiles: (DocumentVector & { id: Hex })[];
  verdictFiles: (DocumentVector & { name: string; genesisIndex: number; isValid: boolean; toleratedFaultCount: number })[];
  valueProofs: { name: string; content: Hex; isValid: boolean }[];
  confirmations: (MessageVector & { view: TreeHead })[];
  reportAnswers: (MessageVector & { report: Hex })[];
  logStatuses: (MessageVector & { status: unknown; comparisons: number[] })[];
  relayedAcknowledgments: (MessageVector & { attestation: Hex })[];
  relayedBoundaries: (MessageVector & { nonce: Hex })[];
  confirmedReads: { request: Hex; response: Hex; observations: Hex[] }[];
  paddedReads: { request: Hex; response: Hex; observation: Hex }[];
  coveringEpochs: { state: Hex; cases: { attestation: Hex; epoch?: number }[] }[];
  contractStates: { state: Hex; progress: unknown; directReceiptEpoch: number }[];
}

export const vectors = JSON.parse(readFileSync(new URL("vectors.json", import.meta.url), "utf8")) as Vectors;
export const genesisFiles = vectors.genesisFiles.map(({ text }) => parseGenesis(text));
export const genesis = getElement(genesisFiles, 0);
export const log = new Log(genesis.log.descriptor);
