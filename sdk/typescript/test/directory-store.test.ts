import assert from "node:assert/strict";
import { once } from "node:events";
import { cp, mkdtemp, readdir, readFile, rm, symlink, truncate, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { Worker } from "node:worker_threads";
import { ClassicLevel } from "classic-level";
import { Client, hasCode, parseGenesis } from "../src/index.js";
import { openDirectoryStore } from "../src/node.js";
import { failRequest } from "./clients.js";
import { runProgram } from "./devnet.js";
import { genesis, vectors } from "./vectors.js";

async function createDirectory(context: TestContext): Promise<string> {
  const path = await mkdtemp(join(tmpdir(), "tallyrod-store-"));
  context.after(() => rm(path, { recursive: true }));
  return path;
}

/** Runs `script` with `store` in another process, whose files are limited to `maxFileBlocks` blocks of 512 bytes. */
function runInProcess(path: string, script: string, maxFileBlocks = "unlimited") {
  const source = `process.on("SIGXFSZ", () => {});
    const { openDirectoryStore } = await import(${JSON.stringify(new URL("../src/store/directory.ts", import.meta.url))});
    const store = await openDirectoryStore(${JSON.stringify(path)}); ${script}`;
  return runProgram("sh", [
    "-c",
    `ulimit -f ${maxFileBlocks} && exec "$@"`,
    "sh",
    process.execPath,
    "--import",
    "tsx",
    "--input-type=module",
    "--eval",
    source,
  ]);
}

test("a failed write loses no later one", async (context) => {
  const path = await createDirectory(context);
  const script = `const put = (key, byteCount) => store.update(key, () => new Map([[key, new Uint8Array(byteCount)]]));
    await put("earlier", 1);
    await put("too large", 2 << 20).catch(() => {});
    await put("later", 1);`;
  await runInProcess(path, script, "2048");
  const store = await openDirectoryStore(path);
  assert.deepEqual(await store.listKeys(""), ["earlier", "later"]);
  await store.close();
});

test("a refused second open keeps the directory locked", async (context) => {
  const path = await createDirectory(context);
  const store = await openDirectoryStore(path);
  await assert.rejects(openDirectoryStore(path), { code: "invalid" });
  await assert.rejects(runInProcess(path, ""), /LOCK/);
  await store.close();
});

test("a directory that was damaged after its close is refused", async (context) => {
  const path = await createDirectory(context);
  const store = await openDirectoryStore(path);
  await store.update("write/1", () => new Map([["write/1", Uint8Array.of(1)]]));
  await store.close();
  const logPath = join(path, (await readdir(path)).find((name) => name.endsWith(".log")) ?? "");
  await writeFile(logPath, (await readFile(logPath)).fill(0, 20, 24));
  for (let count = 0; count < 2; count++) await assert.rejects(openDirectoryStore(path), { code: "invalid", message: /damaged/ });
});

test("a refused open by a worker thread keeps the directory locked", async (context) => {
  const path = await createDirectory(context);
  const store = await openDirectoryStore(path);
  const source = `import("tsx/esm/api")
    .then(({ tsImport }) => tsImport("../src/store/directory.ts", ${JSON.stringify(import.meta.url)}))
    .then(({ openDirectoryStore }) => openDirectoryStore(${JSON.stringify(path)}));`;
  await assert.rejects(once(new Worker(source, { eval: true }), "exit"), /already held/);
  await assert.rejects(runInProcess(path, ""), /LOCK/);
  await store.close();
});

test("a directory that an earlier release has changed is not refused", async (context) => {
  const path = await createDirectory(context);
  const first = await openDirectoryStore(path);
  await first.update("first", () => new Map([["first", Uint8Array.of(1)]]));
  await first.close();
  const earlierRelease = new ClassicLevel(path);
  await earlierRelease.put("second", "2");
  await earlierRelease.close();
  for (let count = 0; count < 2; count++) {
    const store = await openDirectoryStore(path);
    assert.deepEqual(await store.listKeys(""), ["first", "second"]);
    await store.close();
  }
});

for (const [name, offset] of Object.entries({ first: 20, last: -8 })) {
  test(`a directory whose ${name} commit was damaged after a crash is refused`, async (context) => {
    const path = await createDirectory(context);
    await runInProcess(
      path,
      `for (const key of "abc") await store.update(key, () => new Map([[key, new Uint8Array(40_000)]])); process.exit();`,
    );
    const logPath = join(path, (await readdir(path)).find((name) => name.endsWith(".log")) ?? "");
    const content = await readFile(logPath);
    content.subarray(offset, offset + 4).fill(0xff);
    await writeFile(logPath, content);
    await assert.rejects(openDirectoryStore(path), { code: "invalid", message: /damaged/ });
  });
}

test("a copy of an open directory opens although a commit followed the copy of its log", async (context) => {
  const [path, copyPath] = [await createDirectory(context), await createDirectory(context)];
  const store = await openDirectoryStore(path);
  await store.update("first", () => new Map([["first", Uint8Array.of(1)]]));
  await cp(path, copyPath, { recursive: true });
  await store.update("second", () => new Map([["second", Uint8Array.of(2)]]));
  await cp(join(path, "checksum"), join(copyPath, "checksum"));
  await store.close();
  const copy = await openDirectoryStore(copyPath);
  assert.deepEqual(await copy.listKeys(""), ["first"]);
  await copy.close();
});

test("a truncated copy of a closed directory is refused", async (context) => {
  const [path, copyPath] = [await createDirectory(context), await createDirectory(context)];
  const store = await openDirectoryStore(path);
  await store.update("first", () => new Map([["first", Uint8Array.of(1)]]));
  await store.close();
  await copyWithTruncatedLog(path, copyPath);
  await assert.rejects(openDirectoryStore(copyPath), { code: "invalid", message: /damaged/ });
});

test("a truncated copy of a crashed directory reports its missing commits", async (context) => {
  const [path, copyPath] = [await createDirectory(context), await createDirectory(context)];
  await runInProcess(path, `await store.update("first", () => new Map([["first", Uint8Array.of(1)]])); process.exit();`);
  await copyWithTruncatedLog(path, copyPath);
  const genesis = parseGenesis(vectors.genesisFiles[0]?.text ?? "");
  const listErrors = async (directory: string) => {
    const errors: unknown[] = [];
    const store = await openDirectoryStore(directory);
    await (await Client.open({ genesis, store, transport: failRequest, onError: (error) => errors.push(error) })).close();
    return errors.filter((error) => hasCode(error, "not_found")).join();
  };
  assert.match(await listErrors(copyPath), /lacks the last 1 commits/);
  assert.deepEqual([await listErrors(copyPath), await listErrors(path)], ["", ""]);
});

test("a second copy of classic-level in the process cannot open the directory or release its lock", async (context) => {
  const [path, packagePath] = [await createDirectory(context), await createDirectory(context)];
  const getPath = (name: string) => fileURLToPath(new URL(`../${name}`, import.meta.url));
  for (const name of ["package.json", "src", "node_modules/classic-level"])
    await cp(getPath(name), join(packagePath, name), { recursive: true, dereference: true });
  for (const name of ["@noble", "abstract-level", "module-error", "node-gyp-build"])
    await symlink(getPath(`node_modules/${name}`), join(packagePath, "node_modules", name));
  const secondCopy = (await import(join(packagePath, "src/store/directory.ts"))) as { openDirectoryStore: typeof openDirectoryStore };
  const store = await openDirectoryStore(path);
  await assert.rejects(secondCopy.openDirectoryStore(path), /already held/);
  await assert.rejects(runInProcess(path, ""), /LOCK/);
  await store.close();
  await (await secondCopy.openDirectoryStore(path)).close();
});

test("a backup by the same process keeps the directory locked", async (context) => {
  const path = await createDirectory(context);
  const store = await openDirectoryStore(path);
  await cp(path, await createDirectory(context), { recursive: true });
  await assert.rejects(runInProcess(path, ""), /LOCK/);
  await store.close();
});

async function copyWithTruncatedLog(path: string, copyPath: string): Promise<void> {
  await cp(path, copyPath, { recursive: true });
  await truncate(join(copyPath, (await readdir(copyPath)).find((name) => name.endsWith(".log")) ?? ""), 10);
}

/** Opens a client whose store in `path` takes 3 s to close. */
async function openSlowlyClosingClient(path: string, onStoreClosed?: () => void): Promise<Client> {
  const store = await openDirectoryStore(path);
  const close = async () => {
    await sleep(3000);
    await store.close();
    onStoreClosed?.();
  };
  return Client.open({ genesis, store: { ...store, close }, transport: failRequest });
}

test("close waits for a slow store until its deadline", async (context) => {
  const onStoreClosed = context.mock.fn();
  await (await openSlowlyClosingClient(await createDirectory(context), onStoreClosed)).close({ signal: new AbortController().signal });
  assert.equal(onStoreClosed.mock.callCount(), 1);
});

test("an open waits for a store that outlasted the deadline of close", async (context) => {
  const path = await createDirectory(context);
  const client = await openSlowlyClosingClient(path);
  await assert.rejects(client.close({ signal: AbortSignal.abort() }), { code: "unavailable" });
  await (await openDirectoryStore(path)).close();
});
