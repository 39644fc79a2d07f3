// Times get and put in Node.js and Chromium against a devnet. Run it with `npm run benchmark`.
import { readFile } from "node:fs/promises";
import type { Client } from "../src/index.js";
import { openClient } from "../src/node.js";
import { openPageClient, startBrowser } from "./browser.js";
import { Devnet } from "./devnet.js";

/** Returns the median and the maximum of sequential calls, in milliseconds. In a page, it uses the global client. */
async function measureClient(prefix: string, subject: Client = client): Promise<Record<string, string>> {
  const results: Record<string, string> = {};
  const measureCalls = async (name: string, count: number, call: (index: number) => Promise<unknown>) => {
    const durations = [];
    for (let index = 0; index < count; index++) {
      const startedAt = performance.now();
      await call(index);
      durations.push(performance.now() - startedAt);
    }
    durations.sort((first, second) => first - second);
    results[name] = `${durations[count >> 1]?.toFixed(1)} (${durations.at(-1)?.toFixed(0)})`;
  };
  const [small, large] = [new Uint8Array(64), new Uint8Array(16 << 20)];
  for (let offset = 0; offset < large.length; offset += 65536) crypto.getRandomValues(large.subarray(offset, offset + 65536));
  // Every key is new, so no record's signature is in the cache.
  await measureCalls("put 64 B", 200, (index) => subject.put(`${prefix}/small-${index}`, small, { expectedVersion: 0 }));
  await measureCalls("get 64 B", 200, (index) => subject.get(`${prefix}/small-${index}`));
  await measureCalls("put 16 MiB", 5, (index) => subject.put(`${prefix}/large-${index}`, large.fill(index, 0, 8), { expectedVersion: 0 }));
  await measureCalls("get 16 MiB", 5, (index) => subject.get(`${prefix}/large-${index}`));
  await subject.close();
  return results;
}

const devnet = await Devnet.start("--plaintext", "--block-interval", "500ms", "--epoch-blocks", "60");
const browser = await startBrowser();
try {
  const keyFile = devnet.getPath("nodes/demo.key");
  const nodeClient = await openClient({ genesisFile: devnet.getPath("genesis.json"), stateDirectory: devnet.getPath("state"), keyFile });
  const nodeResults = await measureClient("demo/node", nodeClient);
  const profile = await browser.openProfile(devnet.getPath("profile"));
  const page = await browser.openTab(profile);
  await openPageClient(page, { genesisText: devnet.genesisText, pem: await readFile(keyFile, "utf8") });
  console.table({ "Node.js": nodeResults, Chromium: await page.evaluate(measureClient, "demo/chromium").finally(() => profile.close()) });
} finally {
  browser.stop();
  await devnet.stop();
}
