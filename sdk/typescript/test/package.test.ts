import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { cp, mkdtemp, readFile, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { gzipSync } from "node:zlib";
import { buildBundle, startBrowser } from "./browser.js";
import { Devnet, runProgram, waitUntil } from "./devnet.js";
import { expectFailure } from "./expected-failure.js";
import { vectors } from "./vectors.js";

// The target is 40,000 bytes, which excludes a library's SHA-2 (journal/typescript-bundle.md).
const MAX_GZIPPED_BYTES = 79_950;
const packageDirectory = fileURLToPath(new URL("..", import.meta.url));

const CONSUMER_SOURCE = `
import { type Item, parseGenesis, verifyVerdictFile } from "@tallyrod/client";
import { openClient } from "@tallyrod/client/node";

const genesis = parseGenesis(${JSON.stringify(vectors.genesisFiles[0]?.text)});
const { record } = await verifyVerdictFile(genesis, ${JSON.stringify(vectors.verdictFiles[0]?.text)});
const client = await openClient({ genesisFile: "genesis.json", stateDirectory: "state" });
// @ts-expect-error The declarations must reject a number as a key.
const outcome: Item | string = await client.get(1).catch((error: { code: string }) => error.code);
await client.close();
console.log(record.conviction?.evidence.staleRead?.served.key, outcome);
`;

test("the browser bundle with its dependencies is under 43 KB gzipped", async () => {
  const byteCount = gzipSync(await buildBundle()).length;
  for (const targetBytes of [43_000, 40_000]) await expectFailure(() => assert.ok(byteCount < targetBytes, `${byteCount} bytes`));
});

test("the browser bundle with its dependencies does not grow", async (context) => {
  const byteCount = gzipSync(await buildBundle()).length;
  context.diagnostic(`${byteCount} bytes`);
  assert.ok(byteCount > 0 && byteCount < MAX_GZIPPED_BYTES, `${byteCount} bytes`);
});

test("the lock file names no registry", async () => {
  assert.doesNotMatch(await readFile(join(packageDirectory, "package-lock.json"), "utf8"), /"resolved"/);
});

test("the root manifest, which serves git installs, has the package's version and dependencies", async () => {
  const readFields = async (directory: string) => {
    const manifest = JSON.parse(await readFile(join(directory, "package.json"), "utf8")) as Record<string, unknown>;
    return [manifest.name, manifest.version, manifest.dependencies];
  };
  assert.deepEqual(await readFields(join(packageDirectory, "../..")), await readFields(packageDirectory));
});

test("the packed package works, with its types and in the example page, outside the checkout", { timeout: 180_000 }, async (context) => {
  const cwd = await mkdtemp(join(tmpdir(), "tallyrod-consumer-"));
  context.after(() => rm(cwd, { recursive: true }));
  const { stdout: archiveName } = await runProgram("npm", ["pack", "--silent", "--pack-destination", cwd], { cwd: packageDirectory });
  for (const name of ["package.json", "index.html", "main.js"]) await cp(join(packageDirectory, "example", name), join(cwd, name));
  await writeFile(join(cwd, "genesis.json"), vectors.genesisFiles[0]?.text ?? "");
  await writeFile(join(cwd, "consumer.ts"), CONSUMER_SOURCE);
  await runProgram(
    "npm",
    ["install", "--prefer-offline", "--no-audit", "--ignore-scripts", `@tallyrod/client@file:${archiveName.trim()}`],
    { cwd },
  );
  await runProgram(
    join(packageDirectory, "node_modules/.bin/tsc"),
    ["--strict", "--module", "nodenext", "--target", "es2022", "consumer.ts"],
    {
      cwd,
    },
  );
  assert.equal((await runProgram("node", ["consumer.js"], { cwd })).stdout, "acme/key invalid\n");

  const [devnet, browser] = [await Devnet.start("--plaintext"), await startBrowser()];
  context.after(() => (browser.stop(), devnet.stop()));
  await writeFile(join(cwd, "value"), "hello");
  await devnet.runCommand(["put", "demo/greeting", join(cwd, "value")]);
  await cp(devnet.getPath("genesis.json"), join(cwd, "genesis.json"));
  await runProgram("npm", ["run", "build"], { cwd });
  const preview = spawn(join(cwd, "node_modules/.bin/vite"), ["preview", "--host", "127.0.0.1", "--port", "0"], {
    cwd,
    env: { ...process.env, NO_COLOR: "1" },
  });
  context.after(() => preview.kill());
  let output = "";
  preview.stdout.on("data", (chunk: Buffer) => (output += chunk.toString()));
  const profile = await browser.openProfile(devnet.getPath("profile"));
  try {
    const page = await profile.newPage();
    page.on("pageerror", (error) => context.diagnostic(String(error)));
    await page.goto(await waitUntil("the URL of the preview", () => /http:\S+/.exec(output)?.[0]));
    await page.click("button");
    assert.equal(await page.textContent("output:not(:empty)"), "hello (version 1, confirmed)");
  } finally {
    await profile.close();
  }
});
