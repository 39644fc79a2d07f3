// What a delivery sends while two aggregators are down.
import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { Attester } from "../src/client/attester.js";
import { Delivery } from "../src/client/delivery.js";
import { acceptCheckpoint, sealSession } from "../src/client/session.js";
import { Acknowledgment, Attestation, hashAttestation, ViewStatus } from "../src/protocol/attestation.js";
import { bytesToHex } from "../src/protocol/bytes.js";
import { getElement } from "../src/protocol/check.js";
import { decode, encode, list, uint } from "../src/protocol/codec.js";
import { getWitnessCount } from "../src/protocol/genesis.js";
import { buildStatement, hashHex, Prefix } from "../src/protocol/hash.js";
import { SeedKey } from "../src/protocol/signature.js";
import { assembleClient } from "./clients.js";
import { genesis } from "./vectors.js";

type Status = "matched" | "unknown";

function encodeAcknowledgment(key: SeedKey, attestation: Attestation, status: Status): Uint8Array {
  const root = hashHex(Prefix.batchLeaf, hashAttestation(attestation), bytesToHex(encode(list(ViewStatus, 1), [status])));
  const signature = key.sign(buildStatement("acknowledgment", attestation.log, encode(uint, 0), root));
  const path = { directions: 0, siblings: [] };
  return encode(Acknowledgment, { epoch: 0, statuses: [status], path, signature, requestsReceipts: false, configurationSequence: 0 });
}

function startOutage(context: TestContext, statuses: Status[], relayStatus = 404) {
  const keys = ["01", "02", "03", "04"].map((byte) => new SeedKey(byte.repeat(32)));
  const group = keys.map(({ publicKey }, index) => ({ url: `mock:${index}`, publicKey }));
  let submissionCount = 0;
  const sentSignatures = new Set<string>();
  const client = assembleClient(({ url, body }) => {
    const member = group.findIndex((aggregator) => url === `${aggregator.url}/v1/attest`);
    const status = statuses[member];
    if (url.endsWith("/attest")) sentSignatures.add(decode(Attestation, body).signature);
    if (status)
      return Promise.resolve({ status: 200, body: [encodeAcknowledgment(getElement(keys, member), decode(Attestation, body), status)] });
    const isSubmission = url.endsWith("/v1/submit");
    submissionCount += Number(isSubmission);
    return Promise.resolve({ status: isSubmission ? 200 : url.includes("/relay/") ? relayStatus : 503, body: [] });
  });
  context.after(() => client.scope.cancel(new Error("the test has ended")));
  client.network.adoptConfigurations([{ ...genesis.log, sequence: 1, aggregatorGroups: [group] }]);
  const checkpoint = { size: 1, root: "01".repeat(32), signature: "02".repeat(64) };
  const addView = () => client.state.update(({ session }) => acceptCheckpoint(session, [], checkpoint, { size: 1, hashes: [] }));
  return { client, addView, sentSignatures, getSubmissionCount: () => submissionCount };
}

async function countSubmissions(context: TestContext, statuses: Status[], isScheduled: boolean, relayStatus?: number): Promise<number> {
  const { client, addView, getSubmissionCount } = startOutage(context, statuses, relayStatus);
  await addView();
  await new Delivery(client, client.scope, getElement(client.state.sealLastWritten(), 0), isScheduled).run().catch(() => undefined);
  return getSubmissionCount();
}

test("an attestation that f + 1 aggregators have matched is posted only on request, to one validator, and not while a relay is busy", async (context) => {
  const submissionCounts = await Promise.all([
    countSubmissions(context, ["matched", "matched"], true),
    countSubmissions(context, ["matched", "matched"], false),
    countSubmissions(context, ["matched", "unknown"], true),
    countSubmissions(context, ["matched", "matched"], false, 503),
    countSubmissions(context, ["matched", "unknown"], false, 503),
  ]);
  assert.deepEqual(submissionCounts, [0, 1, getWitnessCount(genesis), 0, getWitnessCount(genesis)]);
});

test("the end of a session posts one matched attestation, and a repetition posts all", async (context) => {
  const countPosts = async (hasOperation: boolean) => {
    const { client, addView, getSubmissionCount } = startOutage(context, ["matched", "matched"]);
    for (let index = 0; index < 3; index++) {
      await addView();
      await client.state.update((current) => sealSession(current));
    }
    if (hasOperation) await addView();
    await assert.rejects(new Attester(client, client.confirmer, () => undefined).linkAndAttest(client.scope), { code: "not_covered" });
    return getSubmissionCount();
  };
  assert.deepEqual(await Promise.all([countPosts(true), countPosts(false)]), [1, 3]);
});

test("a later client sends one matched attestation and every unmatched one until a quorum returns", async (context) => {
  const countSent = async (...sessions: Status[][]) => {
    const statuses: Status[] = [];
    const { client, addView, sentSignatures } = startOutage(context, statuses);
    const runSession = async (current: Status[]) => {
      statuses.splice(0, Infinity, ...current);
      sentSignatures.clear();
      const attester = new Attester(client, client.confirmer, () => undefined);
      await attester.loadMatchedKeys();
      await addView();
      await attester.linkAndAttest(client.scope).finally(() => client.state.update(() => undefined));
    };
    for (let index = 0; index < 3; index++) {
      await addView();
      await client.state.update((current) => sealSession(current));
    }
    for (const current of sessions) await assert.rejects(runSession(current), { code: "not_covered" });
    const sentCount = sentSignatures.size;
    await runSession(["matched", "matched", "matched"]);
    assert.deepEqual([(await client.state.load()).attestations, await client.state.store.listKeys("matched/")], [[], []]);
    return sentCount;
  };
  const matched: Status[] = ["matched", "matched"];
  const unmatched: Status[] = ["matched", "unknown"];
  const sentCounts = await Promise.all([
    countSent(matched, matched),
    countSent(unmatched, unmatched),
    countSent(matched, unmatched, unmatched),
  ]);
  assert.deepEqual(sentCounts, [2, 5, 6]);
});
