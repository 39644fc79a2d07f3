import { runDetached } from "../concurrency/scope.js";
import { hexToBytes, ZERO_HASH } from "../protocol/bytes.js";
import { decode, encode, list, optional } from "../protocol/codec.js";
import { Endpoint } from "../protocol/configuration.js";
import { hashBytes } from "../protocol/hash.js";
import type { Context } from "./context.js";
import { RELAY_TIMEOUT_MS } from "./network.js";

const EdgeList = list(Endpoint, 1024);
const REFRESH_INTERVAL_MS = 60_000;
/** Applies instead while a server answers although edges are known. */
const FALLBACK_INTERVAL_MS = 5000;
/** The share of the clients with a stored list that ask after their first response. */
const REFRESH_PROBABILITY = 1 / 16;

/** Learns the provider's edges, which serve the routes of a server and are no more trusted. */
export class EdgeFinder {
  #askedAt: number | undefined;
  #fallbackAskedAt = -Infinity;

  constructor(private readonly context: Context) {}

  /** Asks `node`, which has just given a valid response, for the list of edges if that is due. */
  recordResponse(node: Endpoint): void {
    const { network } = this.context;
    const { edges, configuration } = network;
    if (network.hasServerOverride) return;
    const now = performance.now();
    // An answer of the second stored edge may mean that the first was removed.
    this.#askedAt ??= edges && edges.endpoints[1]?.url !== node.url && Math.random() >= REFRESH_PROBABILITY ? now : -Infinity;
    const isFallback = edges?.endpoints.length && configuration.servers.some(({ url }) => url === node.url);
    if (now < this.#askedAt + REFRESH_INTERVAL_MS && !(isFallback && now >= this.#fallbackAskedAt + FALLBACK_INTERVAL_MS)) return;
    this.#askedAt = this.#fallbackAskedAt = now;
    runDetached(this.#fetchEdges());
  }

  async #fetchEdges(): Promise<void> {
    const { network, scope } = this.context;
    const { log, configuration } = network;
    const response = await network.callRelay(scope, "/v1/edges", hexToBytes(network.edges?.digest ?? ZERO_HASH), RELAY_TIMEOUT_MS);
    const listed = decode(optional(EdgeList), response);
    const scheme = configuration.servers[0]?.url.split(":")[0];
    if (!listed?.every(({ url }) => /^(https?):\/\/[\w.:[\]-]+$/.exec(url)?.[1] === scheme)) return;
    network.adoptEdges({ log: log.id, digest: hashBytes(encode(EdgeList, listed)), endpoints: network.nodes.selectEdges(listed) });
  }
}
