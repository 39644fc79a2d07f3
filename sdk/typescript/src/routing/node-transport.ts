import { once } from "node:events";
import * as http from "node:http";
import * as https from "node:https";
import { isIP, isIPv6 } from "node:net";
import type { Duplex } from "node:stream";
import * as tls from "node:tls";
import { BoundedMap } from "../protocol/bounded-map.js";
import type { Hex } from "../protocol/bytes.js";
import { openTunnel } from "./node-tunnel.js";
import type { Transport } from "./transport.js";

/** The DER of an Ed25519 SubjectPublicKeyInfo, up to the key. */
const ED25519_KEY_PREFIX = "302a300506032b6570032100";
/** Asks a node for the certificate of its own key, whatever the SNI name. */
const PINNED_PROTOCOL = "tallyrod-pinned";
const HANDSHAKE_TIMEOUT_MS = 10_000;
/** Bounds the agents and the TLS sessions of a transport. */
export const MAX_NODE_COUNT = 512;

/** The TLS sessions of verified connections, by address and pinned key. */
export type SessionCache = Map<string, Uint8Array>;

/** Hands a connection to its request only after the peer has proved `pinnedKey`, or a certificate for its host from a trusted authority. */
class VerifyingAgent extends https.Agent {
  constructor(
    private readonly pinnedKey: Hex | undefined,
    private readonly sessions: SessionCache,
  ) {
    super({ keepAlive: true });
  }

  override createConnection({ host, port }: https.RequestOptions, callback: (error: Error | null, socket: Duplex) => void): undefined {
    const timeout = new AbortController();
    const timer = setTimeout(() => timeout.abort(), HANDSHAKE_TIMEOUT_MS).unref();
    const fail = callback as (error: unknown) => void;
    this.#connect(host ?? "", Number(port), timeout.signal)
      .finally(() => clearTimeout(timer))
      .then(
        (socket) => callback(null, socket),
        (error: unknown) => fail(timeout.signal.aborted ? new Error(`TLS handshake timeout after ${HANDSHAKE_TIMEOUT_MS} ms`) : error),
      );
  }

  async #connect(host: string, port: number, signal: AbortSignal): Promise<tls.TLSSocket> {
    const address = `${isIPv6(host) ? `[${host}]` : host}:${port}`;
    const sessionKey = `${address}/${this.pinnedKey ?? ""}`;
    const session = this.sessions.get(sessionKey);
    const socket = tls.connect({
      host,
      port,
      socket: await openTunnel(address, signal),
      servername: isIP(host) ? undefined : host,
      session: session && Buffer.from(session),
      ALPNProtocols: this.pinnedKey ? ["http/1.1", PINNED_PROTOCOL] : ["http/1.1"],
      minVersion: "TLSv1.3",
      rejectUnauthorized: false, // #verifyPeer decides
    });
    try {
      await once(socket.setNoDelay().unref(), "secureConnect", { signal });
      this.#verifyPeer(socket);
    } catch (error) {
      socket.destroy();
      throw error;
    }
    return socket.on("session", (ticket) => this.sessions.set(sessionKey, ticket));
  }

  #verifyPeer(socket: tls.TLSSocket): void {
    if (socket.authorized || socket.isSessionReused()) return;
    const problem = `is not from a trusted authority for its host (${String(socket.authorizationError)})`;
    if (!this.pinnedKey) throw new Error(`TLS certificate ${problem}`);
    const keyInfo = socket.getPeerX509Certificate()?.publicKey.export({ type: "spki", format: "der" }).toString("hex");
    if (keyInfo !== ED25519_KEY_PREFIX + this.pinnedKey)
      throw new Error(`TLS certificate does not have key ${this.pinnedKey}, and ${problem}`);
  }
}

/** Returns a transport with connections of its own, and the function that closes them. */
export function createNodeTransport(sessions: SessionCache): { transport: Transport; closeConnections: () => void } {
  const agents = new BoundedMap<Hex | undefined, VerifyingAgent>(MAX_NODE_COUNT);
  const transport: Transport = ({ url, pinnedKey, body, signal }) =>
    new Promise((resolve, reject) => {
      const agent = agents.get(pinnedKey) ?? new VerifyingAgent(pinnedKey, sessions);
      agents.set(pinnedKey, agent);
      const request = /^https:/i.test(url) ? https.request(url, { method: "POST", agent }) : http.request(url, { method: "POST" });
      // The signal also aborts after a complete response, whose connection must stay in the pool.
      let response: http.IncomingMessage | undefined;
      signal.addEventListener("abort", () => {
        reject(signal.reason as Error);
        if (!response?.readableEnded || !request.writableFinished) request.destroy();
      });
      request.on("error", reject).on("response", (incoming) => resolve({ status: incoming.statusCode ?? 0, body: (response = incoming) }));
      request.end(body);
    });
  return { transport, closeConnections: () => agents.forEach((agent) => agent.destroy()) };
}

/**
 * The transport for Node.js, whose connections and TLS sessions all its users share. As the Go SDK does, it accepts
 * the node's own key or a certificate from a trusted authority, and honors `HTTPS_PROXY` and `NO_PROXY`.
 */
export const sendWithNode = createNodeTransport(new BoundedMap(MAX_NODE_COUNT)).transport;
