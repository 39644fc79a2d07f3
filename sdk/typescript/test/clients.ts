import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import type { TestContext } from "node:test";
import {
  Client,
  type ClientOptions,
  type Genesis,
  importSigner,
  MemoryStore,
  type Signer,
  type Transport,
  type TransportRequest,
  UnknownOutcomeError,
} from "../src/index.js";
import { Confirmer } from "../src/client/confirmer.js";
import { Exchanger } from "../src/client/exchange.js";
import { Network } from "../src/client/network.js";
import { PolicyEnforcer } from "../src/client/policy.js";
import { SharedState } from "../src/client/state.js";
import { Scope } from "../src/concurrency/scope.js";
import { sendWithNode } from "../src/node.js";
import { type Acknowledgment, type Attestation, hashAttestation, ViewStatus } from "../src/protocol/attestation.js";
import { bytesToHex } from "../src/protocol/bytes.js";
import { getElement } from "../src/protocol/check.js";
import { encode, list, uint } from "../src/protocol/codec.js";
import { buildStatement, hashHex, Prefix } from "../src/protocol/hash.js";
import { Nodes } from "../src/routing/nodes.js";
import { readBody } from "../src/routing/transport.js";
import type { Devnet } from "./devnet.js";
import { genesis as vectorGenesis } from "./vectors.js";

/** Gets the real node's response body. */
export type Forward = (changes?: Partial<TransportRequest>) => Promise<Uint8Array>;

export const failRequest = () => Promise.reject(new Error("injected network error"));

export const decodeValue = (value: Uint8Array | undefined) => value && new TextDecoder().decode(value);

export async function loadSigner(devnet: Devnet, name: string): Promise<Signer> {
  return importSigner(await readFile(devnet.getPath(`nodes/${name}.key`), "utf8"));
}

/** Opens a client of the publisher "demo", which is closed after the test. Its policy is "wait" unless `options` has the property. */
export async function openTestClient(context: TestContext, devnet: Devnet, options: Partial<ClientOptions> = {}): Promise<Client> {
  const defaults = { genesis: devnet.genesis, store: new MemoryStore(), transport: sendWithNode, signer: await loadSigner(devnet, "demo") };
  const client = await Client.open({ ...defaults, confirmation: "wait", ...options });
  // A test that depends on the final attestation closes the client itself.
  context.after(() => client.close({ signal: AbortSignal.abort() }).catch(() => undefined));
  return client;
}

/** Returns a transport on which `intercept` produces each response body. */
export function interceptRequests(intercept: (request: TransportRequest, forward: Forward) => Promise<Uint8Array>): Transport {
  return async (request) => {
    let status = 200;
    const body = await intercept(request, async (changes) => {
      const response = await sendWithNode({ ...request, ...changes });
      status = response.status;
      return readBody(response);
    });
    return { status, body: [body] };
  };
}

/** Is the response of a node that is paused. */
export function waitForAbort({ signal }: TransportRequest): Promise<never> {
  return new Promise((_, reject) => signal.addEventListener("abort", () => reject(signal.reason as Error)));
}

export async function catchUnknownOutcome(operation: Promise<unknown>): Promise<UnknownOutcomeError> {
  const error = await operation.catch((thrown: unknown) => thrown);
  assert.ok(error instanceof UnknownOutcomeError, String(error));
  return error;
}

/** Returns a genesis of the same ledger with which a client neither attests by its schedule nor ends a session during a test. */
export function lengthenEpochs(genesis: Genesis): Genesis {
  return { ...genesis, ledger: { ...genesis.ledger, blockIntervalMs: 60_000 } };
}

/** Returns what the aggregator at `url` would answer if it were faulty. */
export async function signAcknowledgment(
  devnet: Devnet,
  url: string,
  attestation: Attestation,
  epoch: number,
  status: "matched" | "unknown" | "conflicting",
): Promise<Acknowledgment> {
  const member = getElement(devnet.genesis.log.aggregatorGroups, 0).findIndex((aggregator) => url.startsWith(aggregator.url));
  const statuses = attestation.views.map(() => status);
  const root = hashHex(Prefix.batchLeaf, hashAttestation(attestation), bytesToHex(encode(list(ViewStatus, statuses.length), statuses)));
  const statement = new Uint8Array(buildStatement("acknowledgment", attestation.log, encode(uint, epoch), root));
  const signature = bytesToHex(await (await loadSigner(devnet, `aggregator-${member}/node`)).sign(statement));
  return { epoch, statuses, path: { directions: 0, siblings: [] }, signature, requestsReceipts: false, configurationSequence: 0 };
}

/** Returns the parts of a client of the test vectors' ledger. */
export function assembleClient(transport: Transport, store = new MemoryStore()) {
  const scope = new Scope();
  const network = new Network(vectorGenesis, new Nodes(transport, {}), scope);
  const context = { options: { genesis: vectorGenesis }, network, state: new SharedState(store, network), scope };
  const confirmer = new Confirmer(context);
  return { ...context, confirmer, exchanger: new Exchanger(context, confirmer, new PolicyEnforcer(context, confirmer), () => undefined) };
}
