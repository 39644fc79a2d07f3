import assert from "node:assert/strict";
import { test } from "node:test";
import { acceptCheckpoint, createSession, keepReceipt, pruneConfirmedViews, sealSession, type State } from "../src/client/session.js";
import { ZERO_HASH } from "../src/protocol/bytes.js";
import { hashLeaf } from "../src/protocol/hash.js";
import { appendNode, computeHead, type Frontier, ProvenRanges } from "../src/protocol/merkle.js";
import { MAX_VIEWS } from "../src/protocol/receipt.js";

/** Returns the state after `viewCount` concurrent requests, whose checkpoints have the sizes from 1. */
function createState(viewCount: number): State {
  const session = createSession(ZERO_HASH, 0);
  for (let size = 1; size <= viewCount; size++)
    acceptCheckpoint(session, [], { size, root: ZERO_HASH, signature: "00".repeat(64) }, { size, hashes: [] });
  return { ledger: ZERO_HASH, seed: ZERO_HASH, configurations: [], session, attestations: [] };
}

test("an attestation takes every view, and the session keeps only those that a request names", () => {
  const state = createState(40);
  sealSession(state);
  assert.deepEqual(
    [state.session.views.length, state.attestations.flatMap(({ attestation }) => attestation.views).length],
    [MAX_VIEWS, 40],
  );
});

test("a confirmed view that no request names is dropped, unless it is the largest confirmed one", () => {
  const { session } = createState(MAX_VIEWS + 4);
  pruneConfirmedViews(session, ({ size }) => size === 1 || size === 3);
  assert.deepEqual(
    session.views.slice(0, 4).map(({ checkpoint }) => checkpoint.size),
    [2, 3, 4, 5],
  );
});

test("a kept receipt has a narrow proof, whatever its index", () => {
  const hashes = Array.from({ length: 101 }, (_, index) => hashLeaf(Uint8Array.of(index)));
  const frontier: Frontier = { size: 0, hashes: [] };
  for (const leafHash of hashes) appendNode(frontier, leafHash);
  const padded = {
    checkpoint: { ...computeHead(frontier), signature: "00".repeat(64) },
    proof: { cuts: hashes.map((_, index) => index + 1), hashes },
    entry: { timestampMs: 0, stateRoot: ZERO_HASH, write: undefined, readsRoot: ZERO_HASH },
    key: "key",
    state: undefined,
    read: undefined,
  };
  for (const [index, leafHash] of hashes.entries()) {
    const { proof } = keepReceipt(createSession(ZERO_HASH, 0), new Map(), { ...padded, index }).observation;
    assert.ok(proof.cuts.length <= 3, `${proof.cuts.length} cuts`);
    assert.ok(new ProvenRanges(proof, padded.checkpoint).hasLeaf(index, leafHash));
  }
});
