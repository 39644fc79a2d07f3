// The SDK in Firefox, which needs no driver here: the page reports to the test's server. FIREFOX names the browser if it is not firefox-esr.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, test, type TestContext } from "node:test";
import { countConcurrently, openVictim, servePage } from "./browser.js";
import { Devnet } from "./devnet.js";

const timeout = 120_000;
const QUOTA_KIB = 8192;
const devnet = await Devnet.start("--plaintext", "--epoch-blocks", "100000");
after(() => devnet.stop());

/** Returns the result of the function body `script`. Its requests to /callback get the result of `callback`. Firefox runs until the test ends. */
async function runInFirefox(context: TestContext, script: string, callback?: () => Promise<unknown>): Promise<unknown> {
  let reportResult!: (result: string) => void;
  const result = new Promise<string>((resolve) => (reportResult = resolve));
  const { server, url } = await servePage(
    `fetch("/result", { method: "POST", body: JSON.stringify(await (async () => { ${script} })().catch(String)) })`,
    (path, body) => (path === "/callback" ? callback?.() : path === "/result" && reportResult(body)),
  );
  // The browser's own background requests end at the page's server.
  const proxyPreferences = ["http", "ssl"].flatMap((scheme) => [
    [`network.proxy.${scheme}`, "127.0.0.1"],
    [`network.proxy.${scheme}_port`, Number(new URL(url).port)],
  ]);
  const preferences = [
    ["dom.disable_open_during_load", false],
    ["dom.quotaManager.temporaryStorage.fixedLimit", QUOTA_KIB],
    ["network.dns.disabled", true],
    ["network.proxy.type", 1],
    ["network.proxy.allow_bypass", false],
    ["network.proxy.failover_direct", false],
    ...proxyPreferences,
  ];
  const profile = await mkdtemp(devnet.getPath("profile-"));
  await writeFile(
    join(profile, "user.js"),
    preferences.map((preference) => `user_pref(${JSON.stringify(preference).slice(1, -1)});\n`).join(""),
  );
  const browser = spawn(process.env.FIREFOX ?? "firefox-esr", ["--headless", "--no-remote", "--profile", profile, url], {
    stdio: "ignore",
    env: { ...process.env, HOME: profile },
  });
  const exit = once(browser, "exit");
  context.after(async () => {
    server.close();
    browser.kill();
    await exit;
  });
  return JSON.parse(await Promise.race([result, exit.then(() => '"Firefox exited"')]));
}

test("concurrent IndexedDB updates of several connections are atomic", { timeout }, async (context) => {
  assert.deepEqual(await runInFirefox(context, `return (${countConcurrently.toString()})()`), {
    count: 150,
    keyCount: 150,
    hasRetried: true,
  });
});

test("an update beyond the quota changes nothing", { timeout }, async (context) => {
  const script = `
    const store = await tallyrod.openIndexedDbStore("quota");
    const large = new Uint8Array(${2 * QUOTA_KIB} << 10);
    for (let offset = 0; offset < large.length; offset += 65536) crypto.getRandomValues(large.subarray(offset, offset + 65536));
    const update = store.update("small", () => new Map([["large", large], ["small", Uint8Array.of(1)]]));
    return [await update.catch(({ name }) => name), await store.listKeys("")];`;
  assert.deepEqual(await runInFirefox(context, script), ["QuotaExceededError", []]);
});

test("a tab reads a revoked key and closes, and its attestation alone convicts the server", { timeout }, async (context) => {
  await devnet.runCommand(["put", "demo/signing-key", devnet.getPath("client.yaml")]);
  const script = `
    if (!opener) {
      const tab = open(location.href);
      const { data } = await new Promise((resolve) => addEventListener("message", resolve));
      tab.close();
      return data;
    }
    await (${openVictim.toString()})({ genesisText: ${JSON.stringify(devnet.genesisText)}, uploadReceipts: false });
    opener.postMessage(await readFromBranch(await (await fetch("/callback", { method: "POST" })).json()).catch(String));
    await new Promise(() => undefined);`;
  const item = await runInFirefox(context, script, () => devnet.hideRevocation("demo/signing-key"));
  assert.deepEqual(item, { found: true, version: 1, confirmed: false });
  assert.equal((await devnet.waitForVerdict("conviction-0")).record.conviction?.number, 0);
});
