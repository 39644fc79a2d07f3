// A real devnet for tests. `npm run build:fixtures` builds its programs.
import { type ChildProcess, execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, readFile, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { type Genesis, type Observation, parseGenesis, type VerdictFile, verifyVerdictFile } from "../src/index.js";

const WAIT_TIMEOUT_MS = 60_000;

export const runProgram = promisify(execFile);

export function findProgram(name: string): string {
  return fileURLToPath(new URL(`../../../bin/${name}`, import.meta.url));
}

/** Polls until `getResult` returns a truthy value. */
export async function waitUntil<T>(description: string, getResult: () => T | Promise<T>): Promise<NonNullable<T>> {
  for (const deadline = Date.now() + WAIT_TIMEOUT_MS; Date.now() < deadline; await setTimeout(100)) {
    const result = await getResult();
    if (result) return result;
  }
  throw new Error(`timeout after ${WAIT_TIMEOUT_MS} ms while waiting for ${description}`);
}

export class Devnet {
  genesisText = "";
  genesis!: Genesis;
  readonly #processes: ChildProcess[] = [];

  private constructor(readonly directory: string) {}

  static async start(...flags: string[]): Promise<Devnet> {
    const devnet = new Devnet(await mkdtemp(join(tmpdir(), "tallyrod-typescript-")));
    const sizeFlags = ["--validators", "4", "--block-interval", "100ms", "--epoch-blocks", "46"];
    await devnet.#startProcess("tallyrod", ["devnet", "--directory", devnet.directory, ...sizeFlags, ...flags]);
    devnet.genesisText = await readFile(devnet.getPath("genesis.json"), "utf8");
    devnet.genesis = parseGenesis(devnet.genesisText);
    return devnet;
  }

  getPath(name: string): string {
    return join(this.directory, name);
  }

  /** Runs a client command of the Go program, as the publisher "demo" unless `configFile` names another identity. */
  async runCommand(commandArguments: string[], configFile = "client.yaml"): Promise<string> {
    return (await runProgram(findProgram("tallyrod"), [...commandArguments, "--config", this.getPath(configFile)])).stdout;
  }

  async injectFault(...faultArguments: string[]): Promise<void> {
    await runProgram(findProgram("tallyrod"), ["fault", ...faultArguments, "--directory", this.directory]);
  }

  async startDashboard(): Promise<{ url: string; monitoring_url: string }> {
    const flags = ["--json", "--listen", "127.0.0.1:0", "--config", this.getPath("client.yaml")];
    return JSON.parse(await this.#startProcess("tallyrod", ["dashboard", ...flags])) as { url: string; monitoring_url: string };
  }

  /** Forks the log, and returns the endpoint overrides that send a client to the cheating server of that branch. */
  async startBranch(...keys: string[]): Promise<Record<string, string>> {
    const branchUrl = await this.#startProcess("sdkfixture", [this.directory, "branch", ...keys]);
    return Object.fromEntries(this.genesis.log.servers.map(({ url }) => [url, branchUrl]));
  }

  /** Is {@link startBranch} for a key that is then deleted on the real log. */
  async hideRevocation(key: string): Promise<Record<string, string>> {
    const endpointOverrides = await this.startBranch(key);
    await this.runCommand(["delete", key, "--wait", "saved"]);
    return endpointOverrides;
  }

  /** Acts as the owner: "move" gives every node another URL, and "successor", after it, starts the next log. */
  async reconfigure(mode: "move" | "retire" | "successor"): Promise<void> {
    await this.#startProcess("sdkfixture", [this.directory, mode]);
  }

  /** Runs `tallyrod migrate` and starts the successor's nodes, on unused ports of the devnet's block. Returns the successor's write nonce. */
  async migrate(generation = 1): Promise<number> {
    const { hostname, port } = new URL(this.genesis.log.servers[0]?.url ?? "");
    const members = Array.from({ length: 7 }, (_, index) => ({ host: hostname, port: Number(port) + 60 + 20 * generation + 2 * index }));
    const suffix = generation > 1 ? `-${generation}` : "";
    const [descriptionPath, outputDirectory] = [this.getPath("successor.yaml"), this.getPath(`successor${suffix}`)];
    await writeFile(descriptionPath, JSON.stringify({ servers: members.slice(0, 3), aggregator_groups: [members.slice(3)] }));
    const pathFlags = ["--output-directory", outputDirectory, "--mirror-directory", this.getPath(`mirror${suffix}`)];
    const output = await this.runCommand(["migrate", descriptionPath, ...pathFlags, "--json"], "owner.yaml");
    for (const { role, config_file } of (JSON.parse(output) as { nodes: { role: string; config_file: string }[] }).nodes) {
      this.#processes.push(spawn(findProgram("tallyrod"), [role, "--config", config_file], { stdio: "ignore" }));
    }
    const summary = await readFile(join(outputDirectory, "migration.json"), "utf8");
    return (JSON.parse(summary) as { descriptor: { write_nonce: number } }).descriptor.write_nonce;
  }

  /** Returns the verified verdict file `name`, such as "epoch-3" or "conviction-0", or undefined if it is not final. */
  async exportVerdict(name: string): Promise<VerdictFile | undefined> {
    const text = await this.runCommand(["verdicts", "export", name]).catch(() => undefined);
    return text === undefined ? undefined : verifyVerdictFile(this.genesis, text);
  }

  waitForVerdict(name: string): Promise<VerdictFile> {
    return waitUntil(name, () => this.exportVerdict(name));
  }

  /** Returns the stale observation of the first conviction that has one. */
  waitForServedObservation(): Promise<Observation> {
    return waitUntil("a conviction that names the key", async () => {
      const files = await Promise.all([0, 1, 2].map((number) => this.exportVerdict(`conviction-${number}`)));
      return files
        .map((file) => file?.record.conviction?.evidence)
        .map((evidence) => (evidence?.equivocation ?? evidence?.staleRead)?.served)
        .find(Boolean);
    });
  }

  async stop(): Promise<void> {
    const running = this.#processes.filter(({ exitCode }) => exitCode === null);
    await Promise.all(running.map((child) => (child.kill("SIGINT"), once(child, "exit"))));
    await rm(this.directory, { recursive: true, maxRetries: 5 });
  }

  /** Returns the first line of output, which the programs print when they are ready. */
  async #startProcess(name: string, programArguments: string[]): Promise<string> {
    const child = spawn(findProgram(name), programArguments);
    this.#processes.push(child);
    let errorOutput = "";
    child.stderr.on("data", (chunk: Buffer) => (errorOutput += chunk.toString()));
    return new Promise((resolve, reject) => {
      createInterface(child.stdout).once("line", resolve);
      child.on("error", reject).on("close", (code) => reject(new Error(`${name} exited with code ${code}: ${errorOutput}`)));
    });
  }
}
