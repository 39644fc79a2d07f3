// The IndexedDB store in Chromium, without a devnet.
import assert from "node:assert/strict";
import { after, test } from "node:test";
import { startBrowser } from "./browser.js";

const timeout = 60_000;
const browser = await startBrowser();
const profile = await browser.openProfile("");
after(() => profile.close().finally(browser.stop));

test("a store does not share its database with a tab of the first release", { timeout }, async () => {
  const page = await browser.openTab(profile);
  const outcome = await page.evaluate(async () => {
    const request = indexedDB.open("released", 1);
    request.onupgradeneeded = () => request.result.createObjectStore("values").put(Uint8Array.of(7), "key");
    await new Promise((resolve) => (request.onsuccess = resolve));
    const isRefused = await tallyrod.openIndexedDbStore("released").then(
      () => false,
      (error: unknown) => tallyrod.hasCode(error, "unavailable"),
    );
    request.result.close();
    return { isRefused, value: (await (await tallyrod.openIndexedDbStore("released")).get("key"))?.[0] };
  });
  assert.deepEqual(outcome, { isRefused: true, value: 7 });
});

test("a transaction that gets no event ends when the browser closes its connection", { timeout }, async () => {
  const page = await browser.openTab(profile);
  const errorName = await page.evaluate(async () => {
    const store = await tallyrod.openIndexedDbStore("closed");
    // Chromium does this if the site's data is cleared at the right moment.
    Object.defineProperty(IDBTransaction.prototype, "oncomplete", {
      set(this: IDBTransaction) {
        setTimeout(() => this.db.dispatchEvent(new Event("close")));
      },
    });
    return store.get("key").catch((error: unknown) => (error as Error).name);
  });
  assert.equal(errorName, "AbortError");
});

test("a slow update succeeds while another tab updates without a pause", { timeout }, async (context) => {
  const [fast, slow] = [await browser.openTab(profile), await browser.openTab(profile)];
  context.after(() => fast.close());
  await fast.evaluate(async () => {
    const store = await tallyrod.openIndexedDbStore("contended");
    const updateForever = (): Promise<void> => store.update("key", () => new Map()).then(updateForever);
    void updateForever();
  });
  await slow.evaluate(async () => {
    let attemptCount = 0;
    await (
      await tallyrod.openIndexedDbStore("contended")
    ).update("key", () => {
      if (++attemptCount > 10) throw new Error("the update starves");
      for (const endTime = performance.now() + 200; performance.now() < endTime;);
      return new Map();
    });
  });
});

test("a claim that an eviction has left blocks no update", { timeout }, async () => {
  const page = await browser.openTab(profile);
  const keys = await page.evaluate(async () => {
    const request = indexedDB.open("claimed", 1);
    request.onupgradeneeded = () => request.result.createObjectStore("values").put(0, 1);
    await new Promise((resolve) => (request.onsuccess = resolve));
    request.result.close();
    const store = await tallyrod.openIndexedDbStore("claimed");
    await store.update("key", () => new Map([["key", Uint8Array.of(1)]]));
    return store.listKeys("");
  });
  assert.deepEqual(keys, ["key"]);
});
