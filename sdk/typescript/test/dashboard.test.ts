// The dashboard's page in Chromium, against a mock of its process.
import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { fileURLToPath } from "node:url";
import { chromium, type Page } from "playwright-core";
import { findChromium } from "./browser.js";

const time = "2030-01-02T03:04:05Z";
const createVerdict = (epoch: number, outcome: string) => ({
  id: `epoch-${epoch}`,
  log: "log",
  time,
  explanation: [outcome],
  epoch,
  outcome,
});
const [unverified, consistent] = [createVerdict(2, "unverified"), createVerdict(3, "consistent")];
const conviction = { id: "conviction-0", time, explanation: ["proven"], number: 0, key: "key", served_version: 12, has_other_record: true };
const snapshot = {
  log: "log",
  ledger: { epoch_blocks: 60, window_blocks: 16 },
  diagnosis: { problems: [], next_verdict: "epoch 4 is decided and waits for finality" },
  tip_height: 320,
  progress: { saved: { size: 1 }, decided_epochs: 4 },
  delay: { epoch: 5 },
  aggregators: [{ url: "https://aggregator.invalid" }],
  verdicts: [consistent],
  convictions: [conviction],
  last_consistent: consistent,
  load: [{ unknown: true, reads_per_second: 0, writes_per_second: 0, ledger_writes_per_second: 2, cosigning_lag_ms: 0 }],
  chain: { ready_validator_count: 0, orphaned_count: 0, reposted_count: 0 },
};

/** `entries` are the successive answers about the selected record; undefined is a 404. */
async function openDashboard(context: TestContext, fragment = "", ...entries: unknown[]) {
  const browser = await chromium.launch({ executablePath: await findChromium() });
  context.after(() => browser.close());
  const page = await browser.newPage();
  await page.route("**", (route) => {
    const { pathname } = new URL(route.request().url());
    if (pathname === "/snapshot.json") return route.fulfill({ json: snapshot });
    if (pathname.startsWith("/entries/")) {
      const json = entries.shift();
      return route.fulfill(json ? { json } : { status: 404, body: "not final" });
    }
    return route.fulfill({ path: fileURLToPath(new URL(`../../../internal/operations/dashboard/assets${pathname}`, import.meta.url)) });
  });
  await page.goto(`http://127.0.0.1/index.html#${fragment}`);
  await page.waitForSelector("#epochs a");
  return page;
}

test("the dashboard does not date the possibly stale reads from a verdict", async (context) => {
  const text = await (await openDashboard(context)).innerText("#convictions > p");
  assert.match(text, /not attested by that epoch may have been stale, whenever it took place/);
  assert.doesNotMatch(text, /UTC/);
});

test("the dashboard retries a record that was not final", async (context) => {
  const page = await openDashboard(context, conviction.id, undefined, conviction);
  assert.equal(await page.innerText("#selection li"), "proven");
});

test("the dashboard shows only what it knows", async (context) => {
  const page = await openDashboard(context, unverified.id, unverified);
  assert.match(await page.innerText("#orphans"), /Unknown/);
  assert.equal(await page.textContent("#orphan-summary"), "");
  assert.doesNotMatch(await page.innerText("#delay"), /epoch 5/i);
  assert.match(await page.innerText("#convictions table"), /12, with another record/);
  assert.match(await page.innerText("#selection li:nth-child(2)"), /covers this epoch/);
});

test("the dashboard shows no load of servers that do not answer", async (context) => {
  const page = await openDashboard(context);
  assert.deepEqual(await page.locator("#load strong").allInnerTexts(), ["unknown", "unknown", "2", "unknown"]);
});

async function searchRecord(page: Page, query: string) {
  await page.fill("#search input", query);
  await page.click("#search button");
}

test("a search for an ID opens the first log's record, and one for a number the latest log's", async (context) => {
  const page = await openDashboard(context);
  const logs = [
    { log: "first", id_suffix: "", first_epoch: 0, end_epoch: 33, conviction_count: 1 },
    { log: "log", id_suffix: "-0123abcd", first_epoch: 32, end_epoch: 40, conviction_count: 0 },
  ];
  await page.route("**/snapshot.json", (route) => route.fulfill({ json: { ...snapshot, generation: 1, id_suffix: "-0123abcd", logs } }));
  await page.waitForSelector("#logs tr[data-key]");
  for (const [query, expectedID] of [
    ["epoch-32", "epoch-32"],
    ["32", "epoch-32-0123abcd"],
    ["epoch-35", "epoch-35-0123abcd"],
  ] as const) {
    await searchRecord(page, query);
    assert.equal(await page.evaluate(() => location.hash), `#${expectedID}`);
  }
  await searchRecord(page, "..");
  await page.getByText('".." is not an epoch number').waitFor();
});

test("a link shows and focuses its record on a phone, although the record arrives before the snapshot", async (context) => {
  const page = await openDashboard(context, conviction.id, conviction, conviction);
  await page.setViewportSize({ width: 360, height: 400 });
  await page.route("**/snapshot.json", async (route) => {
    await page.waitForSelector("#selection h3", { state: "attached" });
    await route.fulfill({ json: snapshot });
  });
  await page.reload();
  await page.waitForSelector("#selection:focus");
  const box = await page.locator("#selection").boundingBox();
  assert.ok(box && box.y < 400 && box.y + box.height > 0, `the record is at ${JSON.stringify(box)}`);
  await page.keyboard.press("Tab");
  assert.match(await page.innerText(":focus"), /^Download conviction-0/);
  // Without this attribute, a failed download replaces the page.
  assert.equal(await page.getAttribute(":focus", "download"), "");
});
