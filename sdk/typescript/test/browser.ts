// Headless Chromium with a page that has loaded the SDK's bundle. CHROMIUM names the browser if it is not on PATH.
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { text } from "node:stream/consumers";
import { fileURLToPath } from "node:url";
import { build } from "esbuild";
import { type BrowserContext, chromium, type Page } from "playwright-core";
import { packageOptions } from "../scripts/build-options.js";
import type * as sdk from "../src/index.js";
import { runProgram } from "./devnet.js";

declare global {
  /** The globals of a test page. */
  var tallyrod: typeof sdk;
  var client: sdk.Client;
  var readFromBranch: (endpointOverrides: Record<string, string>) => Promise<Partial<sdk.Item>>;
}

/** Returns the minified browser bundle of a module, by default the whole SDK, with its dependencies. */
export async function buildBundle(modulePath = "../src/index.ts", globalName = "tallyrod"): Promise<Uint8Array> {
  const entryPoints = [fileURLToPath(new URL(modulePath, import.meta.url))];
  const packaged = await build({ ...packageOptions, entryPoints, write: false });
  const stdin = { contents: packaged.outputFiles[0]?.text ?? "", resolveDir: fileURLToPath(new URL(".", import.meta.url)) };
  const { outputFiles } = await build({ stdin, bundle: true, minify: true, globalName, target: "es2022", write: false });
  return outputFiles[0]?.contents ?? new Uint8Array();
}

export async function findChromium(): Promise<string> {
  return process.env.CHROMIUM ?? (await runProgram("which", ["chromium"])).stdout.trim();
}

/** Serves a page that loads the bundle and runs `script`. It has an origin of its own, so every request to a node is cross-origin. `answerPost` gives JSON responses. */
export async function servePage(script = "", answerPost?: (path: string | undefined, body: string) => unknown) {
  const bundle = await buildBundle();
  // tsx wraps named functions in __name, also those that a test passes to the page.
  const html = `<script>var __name = (value) => value</script><script src="/sdk.js"></script><script type="module">${script}</script>`;
  const server = createServer((request, response) => {
    if (request.method === "POST") {
      return void text(request).then(async (body) => response.end(JSON.stringify(await answerPost?.(request.url, body))));
    }
    const isScript = request.url === "/sdk.js";
    response.setHeader("Content-Type", isScript ? "text/javascript; charset=utf-8" : "text/html").end(isScript ? bundle : html);
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  return { server, url: `http://127.0.0.1:${(server.address() as AddressInfo).port}/` };
}

export async function startBrowser() {
  const { server, url } = await servePage();
  const launchOptions = { executablePath: await findChromium(), args: ["--disable-quic"] };
  return {
    /** Starts a browser whose IndexedDB is on disk, in `profileDirectory`. */
    openProfile: (profileDirectory: string) => chromium.launchPersistentContext(profileDirectory, launchOptions),
    async openTab(profile: BrowserContext): Promise<Page> {
      const page = await profile.newPage();
      await page.goto(url);
      return page;
    },
    stop: () => void server.close(),
  };
}

/** Sets the page's `client`. */
export async function openPageClient(page: Page, setup: { genesisText: string; pem?: string }): Promise<void> {
  await page.evaluate(async ({ genesisText, pem }) => {
    const signer = pem === undefined ? undefined : await tallyrod.importSigner(pem);
    globalThis.client = await tallyrod.Client.open({ genesis: tallyrod.parseGenesis(genesisText), signer });
  }, setup);
}

/** Runs in a page. It establishes a background session whose views reach the audit only through keepalive requests, and sets `readFromBranch`. */
export async function openVictim({ genesisText, uploadReceipts }: { genesisText: string; uploadReceipts: boolean }): Promise<void> {
  const transport: sdk.Transport = async ({ url, body }) => {
    if (!/read$|log-status$/.test(url)) return new Promise(() => undefined);
    const response = await fetch(url, { method: "POST", body });
    return { status: response.status, body: [new Uint8Array(await response.arrayBuffer())] };
  };
  const endpointOverrides = {};
  const victim = await tallyrod.Client.open({
    genesis: tallyrod.parseGenesis(genesisText),
    confirmation: "background",
    endpointOverrides,
    transport,
    uploadReceipts,
  });
  await victim.get("demo/signing-key");
  globalThis.readFromBranch = async (branchOverrides) => {
    Object.assign(endpointOverrides, branchOverrides);
    const { found, version, confirmed } = await victim.get("demo/signing-key");
    return { found, version, confirmed };
  };
}

/** Runs in a page. Three connections increment one counter 50 times each, and every attempt also adds a key of its own. */
export async function countConcurrently(): Promise<{ count: number | undefined; keyCount: number; hasRetried: boolean }> {
  let attemptCount = 0;
  const increment = (value: Uint8Array | undefined) =>
    new Map([
      ["count", Uint8Array.of((value?.[0] ?? 0) + 1)],
      [`attempt/${attemptCount++}`, Uint8Array.of(1)],
    ]);
  const runConnection = async () => {
    const store = await tallyrod.openIndexedDbStore("counter");
    for (let count = 0; count < 50; count++) await store.update("count", increment);
    return store;
  };
  const [store] = await Promise.all([runConnection(), runConnection(), runConnection()]);
  return { count: (await store.get("count"))?.[0], keyCount: (await store.listKeys("attempt/")).length, hasRetried: attemptCount > 150 };
}
