// The dashboard's process and page, and the metrics behind the alert TallyrodProblem, through a conviction and two migrations.
import assert from "node:assert/strict";
import { test } from "node:test";
import { chromium } from "playwright-core";
import { findChromium } from "./browser.js";
import { openTestClient } from "./clients.js";
import { Devnet, waitUntil } from "./devnet.js";

test("migrations end the conviction and its alert, and every record stays reachable", { timeout: 180_000 }, async (context) => {
  const devnet = await Devnet.start();
  context.after(() => devnet.stop());
  const browser = await chromium.launch({ executablePath: await findChromium() });
  context.after(() => browser.close());
  const { url, monitoring_url } = await devnet.startDashboard();
  const page = await browser.newPage({ viewport: { width: 360, height: 740 } });
  await page.goto(url);
  const listProblems = async () =>
    [...(await (await fetch(`${monitoring_url}/metrics`)).text()).matchAll(/^tallyrod_problem\{code="(\w+)".* 1$/gm)].map(
      ([, code]) => code,
    );
  const waitForText = (selector: string, pattern: RegExp) =>
    waitUntil(`${selector} to match ${pattern}`, async () => pattern.test(await page.innerText(selector)));

  await devnet.runCommand(["put", "demo/key", devnet.getPath("genesis.json"), "--wait", "saved"]);
  const victim = await openTestClient(context, devnet, { endpointOverrides: await devnet.hideRevocation("demo/key") });
  await assert.rejects(victim.get("demo/key"));
  await victim.close();
  await waitForText("#status", /convicted/);
  assert.ok((await listProblems()).includes("convicted"));
  await waitForText("#convictions", /Runbook: Convicted[^]*Download/);
  const hasOverflow = (selector: string) => page.$eval(selector, (element) => element.scrollWidth > element.clientWidth);
  assert.deepEqual([await hasOverflow("html"), await hasOverflow("#convictions .scrolling")], [false, false]);

  await devnet.migrate();
  await waitForText("#identity", /generation 1/);
  await waitForText("#status", /consistent/);
  await waitUntil("no problem", async () => (await listProblems()).length === 0);
  assert.ok(await page.isHidden("#convictions"));

  await devnet.migrate(2);
  await waitForText("#identity", /generation 2/);
  await waitForText("#logs", /current/);
  assert.equal(await page.locator("#logs tr[data-key]").count(), 3);
  for (const [query, pattern] of [
    ["Conviction 0", /^conviction-0 [^]*its own signatures/],
    ["0", /^epoch-0\b/],
  ] as const) {
    await page.fill("#search input", query);
    await page.click("#search button");
    await waitForText("#selection", pattern);
  }
  assert.equal(await hasOverflow("html"), false);

  // In ledger order, each record is the first of its kind in its log, or follows one that is already visited.
  const ids = new Set((await devnet.runCommand(["verdicts", "--all", "--json"])).match(/(?<="id": ?")(epoch|conviction)-[^"]+/g));
  assert.ok(ids.size > 3);
  const linkedFragments = new Set<string>();
  const addLinks = async () => {
    const fragments = await page.$$eval("#logs a, #selection a", (links) => links.map((link) => link.getAttribute("href") ?? ""));
    for (const fragment of fragments) linkedFragments.add(fragment);
  };
  await page.waitForSelector(`#epochs a[href="#${[...ids].findLast((id) => id.startsWith("epoch")) ?? ""}"]`, { state: "attached" });
  for (const id of ids) {
    await addLinks();
    assert.ok(linkedFragments.has(`#${id}`), `nothing links to ${id}`);
    await page.goto(`${url}/#${id}`);
    await waitForText("#selection", new RegExp(`Download ${id}.json`));
  }
});
