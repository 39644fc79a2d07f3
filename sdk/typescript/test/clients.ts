import { readFile } from "node:fs/promises";
import type { TestContext } from "node:test";
import { Client, type ClientOptions, importSigner, MemoryStore, type Signer, type Transport, type TransportRequest } from "../src/index.js";
import { readBody } from "../src/client/transport.js";
import { sendWithNode } from "../src/node.js";
import type { Devnet } from "./devnet.js";

export const decodeValue = (value: Uint8Array | undefined) => value && new TextDecoder().decode(value);

export async function loadSigner(devnet: Devnet, name: string): Promise<Signer> {
  return importSigner(await readFile(devnet.getPath(`nodes/${name}.key`), "utf8"));
}

/** Opens a client of the publisher "demo", which is closed after the test. */
export async function openTestClient(context: TestContext, devnet: Devnet, options: Partial<ClientOptions> = {}): Promise<Client> {
  const defaults = { genesis: devnet.genesis, store: new MemoryStore(), transport: sendWithNode, signer: await loadSigner(devnet, "demo") };
  const client = await Client.open({ ...defaults, ...options });
  // A test that depends on the final attestation closes the client itself.
  context.after(() => client.close({ signal: AbortSignal.abort() }).catch(() => undefined));
  return client;
}

/** Returns a transport on which `intercept` produces each response body. `forward` gets the real node's. */
export function interceptRequests(
  intercept: (request: TransportRequest, forward: (changes?: Partial<TransportRequest>) => Promise<Uint8Array>) => Promise<Uint8Array>,
): Transport {
  return async (request) => {
    let status = 200;
    const body = await intercept(request, async (changes) => {
      const response = await sendWithNode({ ...request, ...changes });
      status = response.status;
      return readBody(response, () => undefined);
    });
    return { status, body: [body] };
  };
}

/** Is the response of a node that is paused. */
export function waitForAbort({ signal }: TransportRequest): Promise<never> {
  return new Promise((_, reject) => signal.addEventListener("abort", () => reject(signal.reason as Error)));
}
