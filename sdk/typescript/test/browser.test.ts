// The SDK in Chromium against a devnet. The tests share it and run in order; the last one convicts its server.
import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { after, test, type TestContext } from "node:test";
import type * as signatureModule from "../src/protocol/signature.js";
import { buildBundle, countConcurrently, openPageClient, openVictim, startBrowser } from "./browser.js";
import { Devnet } from "./devnet.js";
import { vectors } from "./vectors.js";

const timeout = 90_000;
const browser = await startBrowser();
// The epoch is far longer than the tests, so the SDK's schedule sends no attestation.
const devnet = await Devnet.start("--plaintext", "--epoch-blocks", "100000");
after(() => browser.stop());
after(() => devnet.stop());

const { genesisText } = devnet;
const pem = await readFile(devnet.getPath("nodes/demo.key"), "utf8");

async function openProfile(context: TestContext, name: string) {
  const profile = await browser.openProfile(devnet.getPath(name));
  context.after(() => profile.close());
  return profile;
}

test("signatures follow ZIP-215 with the browser's WebCrypto", { timeout }, async (context) => {
  const page = await browser.openTab(await openProfile(context, "signature-profile"));
  await page.addScriptTag({ content: new TextDecoder().decode(await buildBundle("../src/protocol/signature.ts", "signatures")) });
  const cases = vectors.signatures.map((vector) => ({ ...vector, message: [...Buffer.from(vector.message, "hex")] }));
  const results = await page.evaluate((pageCases) => {
    const { verifySignature } = Reflect.get(globalThis, "signatures") as typeof signatureModule;
    return Promise.all(
      pageCases.map(({ publicKey, message, signature }) => verifySignature(publicKey, new Uint8Array(message), signature)),
    );
  }, cases);
  assert.deepEqual(
    results,
    cases.map(({ isValid }) => isValid),
  );
});

test("a page writes, and another tab sees the write become saved after the first has closed", { timeout }, async (context) => {
  const profile = await openProfile(context, "publisher-profile");
  const [first, second] = [await browser.openTab(profile), await browser.openTab(profile)];
  for (const page of [first, second]) await openPageClient(page, { genesisText, pem });
  const write = await first.evaluate(() => client.put("demo/page", "hello"));
  await first.close();
  assert.equal((await second.evaluate(() => client.listWrites()))[0]?.operationId, write.operationId);
  assert.equal((await second.evaluate((status) => client.waitForWrite(status, "saved"), write)).state, "saved");
  assert.equal(await devnet.runCommand(["get", "demo/page"]), "hello");
});

test("two tabs share one identity and one attestation, and lose no operation", { timeout }, async (context) => {
  const profile = await openProfile(context, "tabs-profile");
  const pages = [await browser.openTab(profile), await browser.openTab(profile)] as const;
  await Promise.all(pages.map((page) => openPageClient(page, { genesisText })));
  const readMany = async () => {
    await Promise.all(Array.from({ length: 40 }, (_, index) => client.get(`demo/${index}`)));
    return client.publicKey;
  };
  const [firstKey, secondKey] = await Promise.all(pages.map((page) => page.evaluate(readMany)));
  assert.equal(firstKey, secondKey);
  const results = await pages[0].evaluate(() => client.attest());
  assert.equal(
    results.reduce((sum, { operationCount }) => sum + operationCount, 0),
    80,
  );
  assert.deepEqual(await pages[1].evaluate(() => client.attest()), []);
});

test("concurrent IndexedDB updates of several connections are atomic", { timeout }, async (context) => {
  const page = await browser.openTab(await openProfile(context, "counter-profile"));
  assert.deepEqual(await page.evaluate(countConcurrently), { count: 150, keyCount: 150, hasRetried: true });
});

test("IndexedDB returns values that Chromium keeps in files, while another connection replaces them", { timeout }, async (context) => {
  const page = await browser.openTab(await openProfile(context, "large-value-profile"));
  const result = await page.evaluate(async () => {
    const increment = (value: Uint8Array | undefined) => {
      const next = Uint8Array.from({ length: 200_000 }, () => Math.random() * 256); // Chromium compresses a value first
      next[0] = (value?.[0] ?? 0) + 1;
      return new Map([["large", next]]);
    };
    const runConnection = async () => {
      const store = await tallyrod.openIndexedDbStore("large");
      for (let count = 0; count < 20; count++) await Promise.all([store.update("large", increment), store.get("large")]);
      return store;
    };
    const [store] = await Promise.all([runConnection(), runConnection()]);
    const value = await store.get("large");
    return { count: value?.[0], byteCount: value?.length };
  });
  assert.deepEqual(result, { count: 40, byteCount: 200_000 });
});

test("a page keeps its session when the browser closes and evicts its database", { timeout }, async (context) => {
  const profile = await openProfile(context, "eviction-profile");
  const page = await browser.openTab(profile);
  await openPageClient(page, { genesisText });
  await page.evaluate(() => client.get("demo/absent"));
  await (
    await profile.newCDPSession(page)
  ).send("Storage.clearDataForOrigin", { origin: new URL(page.url()).origin, storageTypes: "indexeddb" });
  assert.deepEqual(await page.evaluate(() => indexedDB.databases()), []);
  await page.evaluate(() => Promise.all([client.get("demo/absent"), client.get("demo/absent")]));
  assert.equal((await page.evaluate(() => client.attest()))[0]?.operationCount, 3);
});

/** Ends a page that has written a key, clears `storageTypes`, and returns the error codes that each of two later clients reports. */
async function listCodesAfterEviction(
  context: TestContext,
  storageTypes: string,
  state: "pending" | "saved",
  isRecreated = false,
): Promise<string[][]> {
  const profile = await openProfile(context, `evicted-${storageTypes.length}-${state}-${isRecreated}`);
  const [writer, nextPage] = [await browser.openTab(profile), await browser.openTab(profile)];
  await openPageClient(writer, { genesisText, pem });
  if (state === "saved") await writer.evaluate(async () => client.waitForWrite(await client.put("demo/evicted", "value"), "saved"));
  else {
    const writeRequest = writer.waitForRequest(/write$/);
    await writer.route(/write$/, (route) => route.abort());
    await writer.evaluate(() => void client.put("demo/evicted", "value"));
    await writeRequest;
  }
  await writer.close();
  await (
    await profile.newCDPSession(nextPage)
  ).send("Storage.clearDataForOrigin", { origin: new URL(nextPage.url()).origin, storageTypes });
  if (isRecreated)
    await nextPage.evaluate(
      async (text) => (await tallyrod.openIndexedDbStore(`tallyrod/${tallyrod.parseGenesis(text).id}`)).close(),
      genesisText,
    );
  return nextPage.evaluate(async (text) => {
    const codes: string[][] = [[], []];
    for (const reported of codes) {
      const onError = (error: unknown) => reported.push((error as { code: string }).code);
      await (await tallyrod.Client.open({ genesis: tallyrod.parseGenesis(text), onError })).close();
    }
    return codes;
  }, genesisText);
}

test("the next page reports unsaved writes that were evicted while no page was open", { timeout }, async (context) => {
  const storageTypes = "indexeddb,local_storage,cache_storage,file_systems,service_workers";
  assert.deepEqual(await listCodesAfterEviction(context, storageTypes, "pending"), [["not_found"], []]);
  assert.deepEqual(await listCodesAfterEviction(context, storageTypes, "saved"), [[], []]);
});

test("an eviction is reported although another tab has created the database again", { timeout }, async (context) => {
  assert.deepEqual(await listCodesAfterEviction(context, "indexeddb", "pending", true), [["not_found"], []]);
});

test("a client starts anew if its storage was cleared together with the cookies", { timeout }, async (context) => {
  assert.deepEqual(await listCodesAfterEviction(context, "all", "pending"), [[], []]);
});

test("a cross-site frame sets and removes the eviction cookie", { timeout }, async (context) => {
  const page = await browser.openTab(await openProfile(context, "frame-profile"));
  const frameUrl = page.url();
  await page.goto(frameUrl.replace("127.0.0.1", "localhost"));
  await page.setContent(`<iframe src="${frameUrl}"></iframe>`);
  const frame = page.frame({ url: frameUrl });
  assert.ok(frame);
  await frame.addScriptTag({ content: new TextDecoder().decode(await buildBundle("../src/store/eviction-marker.ts", "marker")) });
  for (const id of ["1", "2", ""])
    assert.equal(await frame.evaluate(`marker.setEvictionMarker("name", "${id}"), marker.readEvictionMarker("name")`), id);
});

test("a tab that shows a dialog during a transaction blocks no other tab", { timeout }, async (context) => {
  const profile = await openProfile(context, "dialog-profile");
  const [blocked, other] = [await browser.openTab(profile), await browser.openTab(profile)];
  for (const page of [blocked, other]) await openPageClient(page, { genesisText });
  // A read loads the state, and then reads and writes it.
  for (const transactionIndex of [0, 1, 2]) {
    const dialogEvent = blocked.waitForEvent("dialog");
    const blockedRead = blocked.evaluate((remainingCount) => {
      const begin = Reflect.get(IDBDatabase.prototype, "transaction");
      IDBDatabase.prototype.transaction = function (...transactionArguments) {
        const showDialog = async () => {
          for (let count = 0; count < 100; count++) await Promise.resolve();
          alert("dialog");
        };
        if (remainingCount-- === 0) void showDialog();
        return begin.apply(this, transactionArguments);
      };
      return client.get("demo/absent");
    }, transactionIndex);
    const dialog = await dialogEvent;
    assert.equal((await other.evaluate(() => client.get("demo/absent"))).found, false);
    await dialog.dismiss();
    await blockedRead;
  }
  assert.equal((await other.evaluate(() => client.attest()))[0]?.operationCount, 6);
});

test("a returning page contacts only a server, whether it calls close or is hidden", { timeout }, async (context) => {
  const page = await browser.openTab(await openProfile(context, "returning-profile"));
  const routes = await page.evaluate(async (text) => {
    const requests: string[] = [];
    const sendRequest = fetch;
    globalThis.fetch = (url, options) => (
      requests.push(`${new URL(url as string).pathname}${options?.keepalive ? " keepalive" : ""}`),
      sendRequest(url, options)
    );
    for (let count = 0; count < 2; count++) {
      requests.length = 0;
      const session = await tallyrod.Client.open({ genesis: tallyrod.parseGenesis(text) });
      await session.get("demo/absent");
      dispatchEvent(new Event("pagehide"));
      await session.close();
    }
    return [...new Set(requests)].filter((route) => route !== "/v1/edges");
  }, genesisText);
  assert.deepEqual(routes, ["/v1/relay/status", "/v1/confirmed-read", "/v1/relay/attest keepalive", "/v1/relay/attest"]);
});

test(
  "a page reads a revoked key from a cheating server and closes, and the conviction follows with no client online",
  { timeout },
  async (context) => {
    await devnet.runCommand(["put", "demo/signing-key", devnet.getPath("client.yaml")]);
    const profile = await openProfile(context, "victim-profile");
    const page = await browser.openTab(profile);
    await page.evaluate(openVictim, { genesisText, uploadReceipts: true });
    const item = await page.evaluate((overrides) => readFromBranch(overrides), await devnet.hideRevocation("demo/signing-key"));
    assert.deepEqual(item, { found: true, version: 1, confirmed: false });
    assert.doesNotMatch(await devnet.runCommand(["verdicts"]), /convict/);
    await page.close();
    assert.equal((await devnet.waitForServedObservation()).key, "demo/signing-key");
    await profile.close();

    // After a restart of the browser, the attestation is still in the outbox, because no page saw it acknowledged.
    const nextPage = await browser.openTab(await openProfile(context, "victim-profile"));
    const outcome = await nextPage.evaluate(
      async ([text, verdictFile]) => {
        const genesis = tallyrod.parseGenesis(text);
        const { operationCount } = await new Promise<{ operationCount: number }>((onAttestation) => {
          void tallyrod.Client.open({ genesis, onAttestation }).then((opened) => (globalThis.client = opened));
        });
        const code = await client.get("demo/signing-key").catch((error: unknown) => tallyrod.hasCode(error, "violation") && error.code);
        return {
          operationCount,
          code,
          convictionNumber: (await tallyrod.verifyVerdictFile(genesis, verdictFile)).record.conviction?.number,
        };
      },
      [genesisText, await devnet.runCommand(["verdicts", "export", "conviction-0"])] as const,
    );
    assert.deepEqual(outcome, { operationCount: 2, code: "violation", convictionNumber: 0 });
  },
);
