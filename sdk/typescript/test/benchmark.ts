// Times get and put in Node.js and Chromium against a devnet. Run it with `npm run benchmark`.
import { spawn } from "node:child_process";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import type { IncomingMessage } from "node:http";
import type { Client } from "../src/index.js";
import { openClient } from "../src/node.js";
import { findChromium, servePage } from "./browser.js";
import { Devnet } from "./devnet.js";

/** Returns the median and the maximum of sequential calls, in milliseconds. Its source also runs in a page. */
async function measureClient(prefix: string, subject: Client): Promise<Record<string, string>> {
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

/** Runs without Playwright, whose DevTools session copies each request body and adds about 900 ms to a 16 MiB upload. */
async function measureInChromium(devnet: Devnet, pem: string): Promise<unknown> {
  const { server, url } = await servePage(`
    const options = { genesis: tallyrod.parseGenesis(${JSON.stringify(devnet.genesisText)}), signer: await tallyrod.importSigner(${JSON.stringify(pem)}) };
    const results = await (${measureClient.toString()})("demo/chromium", await tallyrod.Client.open(options)).catch(String);
    await fetch("/", { headers: { results: JSON.stringify(results) } });`);
  const flags = [
    "--headless",
    "--disable-quic",
    "--no-first-run",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
  ];
  if (process.getuid?.() === 0) flags.push("--no-sandbox");
  const browser = spawn(await findChromium(), [...flags, `--user-data-dir=${devnet.getPath("profile")}`, url], { stdio: "ignore" });
  const results = await new Promise<string>((resolve, reject) => {
    server.on("request", ({ headers }: IncomingMessage) => headers.results && resolve(String(headers.results)));
    browser.on("exit", (code) => reject(new Error(`Chromium exited with code ${code}`)));
  }).finally(() => server.close());
  browser.kill();
  await once(browser, "exit");
  return JSON.parse(results);
}

const devnet = await Devnet.start("--plaintext", "--block-interval", "500ms", "--epoch-blocks", "60");
try {
  const keyFile = devnet.getPath("nodes/demo.key");
  const nodeClient = await openClient({ genesisFile: devnet.getPath("genesis.json"), stateDirectory: devnet.getPath("state"), keyFile });
  const nodeResults = await measureClient("demo/node", nodeClient);
  console.table({ "Node.js": nodeResults, Chromium: await measureInChromium(devnet, await readFile(keyFile, "utf8")) });
} finally {
  await devnet.stop();
}
