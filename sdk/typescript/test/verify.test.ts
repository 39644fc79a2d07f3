import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { test } from "node:test";
import { hasCode, parseGenesis, verifyValueProof, verifyVerdictFile } from "../src/index.js";
import { hexToBytes } from "../src/protocol/bytes.js";
import { getElement } from "../src/protocol/check.js";
import { isContainer } from "../src/protocol/json.js";
import { type DocumentVector, genesisFiles, vectors } from "./vectors.js";

async function isAccepted(check: () => unknown): Promise<boolean> {
  try {
    await check();
    return true;
  } catch (error) {
    assert.ok(hasCode(error, "invalid"), String(error));
    return false;
  }
}

async function assertSameEdits({ text, edits }: DocumentVector, check: (text: string) => unknown): Promise<void> {
  for (const { from, to, isValid } of edits)
    assert.equal(await isAccepted(() => check(text.replace(from, to))), isValid, `${from} to ${to}`);
}

/** Changes each scalar under `node` in turn, yields its path, and restores it. */
function* changeScalars(node: Record<string, unknown>, path: string): Generator<string> {
  for (const [name, value] of Object.entries(node)) {
    if (isContainer(value)) {
      yield* changeScalars(value, `${path}.${name}`);
      continue;
    }
    if (typeof value === "string") node[name] = (value.startsWith("0") ? "1" : "0") + value.slice(1);
    else node[name] = typeof value === "number" ? value + 1 : value === null ? [] : !value;
    yield `${path}.${name}`;
    node[name] = value;
  }
}

test("genesis files have the Go code's ledger ID and validity", async () => {
  for (const vector of vectors.genesisFiles) {
    assert.equal(parseGenesis(JSON.parse(vector.text) as object).id, vector.id);
    await assertSameEdits(vector, parseGenesis);
  }
});

test("verdict files are judged as by the Go code", async () => {
  for (const vector of vectors.verdictFiles) {
    const verify = (text: string) => verifyVerdictFile(getElement(genesisFiles, vector.genesisIndex), new TextEncoder().encode(text));
    assert.equal(await isAccepted(() => verify(vector.text)), vector.isValid, vector.name);
    if (vector.isValid) assert.equal((await verify(vector.text)).toleratedFaultCount, vector.toleratedFaultCount, vector.name);
    await assertSameEdits(vector, verify);
  }
});

test("a value proof needs a saved read", async () => {
  const expected = { key: "key", value: new TextEncoder().encode("value"), maxAgeMs: Infinity };
  for (const { name, content, isValid } of vectors.valueProofs) {
    const verification = verifyValueProof(getElement(genesisFiles, 0), hexToBytes(content), expected);
    await (isValid ? verification : assert.rejects(verification, { code: "invalid" }, name));
    const lenient = verifyValueProof(getElement(genesisFiles, 0), hexToBytes(content), { ...expected, allowUnsaved: true });
    await (isValid || name === "no progress record" ? lenient : assert.rejects(lenient, { code: "invalid" }, name));
  }
});

test("a verdict file with any changed field is rejected", async () => {
  for (const { name, text, genesisIndex } of vectors.verdictFiles.filter(({ isValid }) => isValid)) {
    const tree = JSON.parse(text) as Record<string, unknown>;
    const verify = () => verifyVerdictFile(getElement(genesisFiles, genesisIndex), JSON.stringify(tree, undefined, 1));
    await verify();
    for (const path of changeScalars(tree, name)) assert.equal(await isAccepted(verify), false, path);
  }
});

test("the proof of an operation, which this SDK cannot check, is not accepted as a verdict file", async () => {
  const readFixture = (name: string) => readFile(new URL(`../../../verify/testdata/released/attestation/${name}`, import.meta.url), "utf8");
  await assert.rejects(verifyVerdictFile(parseGenesis(await readFixture("genesis.json")), await readFixture("proof.json")), {
    code: "invalid",
  });
});
