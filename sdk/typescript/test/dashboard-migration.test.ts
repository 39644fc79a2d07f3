// The dashboard's process and page, and the metrics behind the alert TallyrodProblem, through a conviction and a migration.
import assert from "node:assert/strict";
import { test } from "node:test";
import { chromium } from "playwright-core";
import { findChromium } from "./browser.js";
import { openTestClient } from "./clients.js";
import { Devnet, waitUntil } from "./devnet.js";

test("a migration ends the conviction on a running dashboard and in its alert", { timeout: 180_000 }, async (context) => {
  const devnet = await Devnet.start();
  context.after(() => devnet.stop());
  const browser = await chromium.launch({ executablePath: await findChromium() });
  context.after(() => browser.close());
  const { url, monitoring_url } = await devnet.startDashboard();
  const page = await browser.newPage();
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

  await devnet.migrate();
  await waitForText("#identity", /generation 1/);
  await waitForText("#status", /consistent/);
  await waitUntil("no problem", async () => (await listProblems()).length === 0);
  assert.ok(await page.isHidden("#convictions"));
  await page.goto(`${url}/#conviction-0`);
  await waitForText("#selection", /conviction-0[^]*its own signatures/);
});
