import * as http from "node:http";
import * as https from "node:https";
import type { Duplex } from "node:stream";
import type { TLSSocket } from "node:tls";
import { FINISHED } from "../concurrency/scope.js";
import { BoundedMap } from "../protocol/bounded-map.js";
import type { Hex } from "../protocol/bytes.js";
import { getTimeoutHeader, Http2Connection, SILENCE_TIMEOUT_MS } from "./node-http2.js";
import { connectTls } from "./node-tls.js";
import type { SessionCache, Transport, TransportRequest, TransportResponse } from "./transport.js";

/** Bounds the connection pools and the TLS sessions of a transport. */
export const MAX_NODE_COUNT = 512;
/** A larger request gets a connection of its own, so that no other waits behind it. */
const MAX_MULTIPLEXED_BYTES = 64 << 10;

function sendWithHttp1(call: TransportRequest, tlsAgent?: https.Agent): Promise<TransportResponse> {
  const { url, body, signal } = call;
  return new Promise((resolve, reject) => {
    const request = (tlsAgent ? https : http).request(url, { method: "POST", agent: tlsAgent, headers: getTimeoutHeader(call) });
    // The signal also aborts after a complete response, whose connection must stay in the pool.
    let response: http.IncomingMessage | undefined;
    const sentAt = performance.now();
    signal.addEventListener("abort", () => {
      reject(signal.reason as Error);
      if (!response?.readableEnded || !request.writableFinished) request.destroy();
      if (response || performance.now() - sentAt < SILENCE_TIMEOUT_MS) return;
      for (const socket of Object.values(tlsAgent?.freeSockets ?? {}).flat()) socket?.destroy();
    });
    request.on("error", reject).on("response", (incoming) => resolve({ status: incoming.statusCode ?? 0, body: (response = incoming) }));
    request.end(body);
  });
}

/** The verified connections to one node: one for HTTP/2, if the peer has that, and the agent's own for HTTP/1.1. */
class ConnectionPool extends https.Agent {
  #http2: Http2Connection | undefined;
  /** The pending dial, and the number of requests that need it. It outlasts their timeouts. */
  #dial: { finished: Promise<void>; controller: AbortController; requestCount: number } | undefined;
  #lacksHttp2 = false;
  /** The connection on which the peer declined HTTP/2, until a request takes it. */
  #spareSocket: TLSSocket | undefined;

  constructor(
    private readonly url: URL,
    private readonly pinnedKey: Hex | undefined,
    private readonly sessions: SessionCache,
  ) {
    super({ keepAlive: true });
  }

  async sendRequest(request: TransportRequest): Promise<TransportResponse> {
    if (this.#lacksHttp2 || request.body.length > MAX_MULTIPLEXED_BYTES) return sendWithHttp1(request, this);
    if (!this.#http2?.isOpen) await this.#awaitDial(request.signal);
    request.signal.throwIfAborted();
    return this.#http2?.sendRequest(request) ?? sendWithHttp1(request, this);
  }

  override createConnection(_: https.RequestOptions, callback: (error: Error | null, socket: Duplex) => void): undefined {
    const connecting = this.#spareSocket?.writable
      ? Promise.resolve(this.#spareSocket)
      : connectTls(this.url, this.pinnedKey, ["http/1.1"], this.sessions);
    this.#spareSocket = undefined;
    connecting.then((socket) => callback(null, socket), callback as (error: unknown) => void);
  }

  override destroy(): void {
    super.destroy();
    this.#http2?.close();
    this.#spareSocket?.destroy();
    this.#dial?.controller.abort();
  }

  /** Closes the dial once every call that waits for it has finished elsewhere, so that the node skips its handshake. */
  #awaitDial(signal: AbortSignal): Promise<void> {
    if (!this.#dial || this.#dial.controller.signal.aborted) {
      const controller = new AbortController();
      const finished = this.#negotiateProtocol(controller.signal).finally(() => {
        if (this.#dial?.controller === controller) this.#dial = undefined;
      });
      this.#dial = { finished, controller, requestCount: 0 };
    }
    const dial = this.#dial;
    dial.requestCount++;
    signal.addEventListener("abort", () => {
      if (--dial.requestCount === 0 && signal.reason === FINISHED && this.#dial === dial) dial.controller.abort();
    });
    return dial.finished;
  }

  async #negotiateProtocol(signal: AbortSignal): Promise<void> {
    const startedAt = performance.now();
    const socket = await connectTls(this.url, this.pinnedKey, ["h2", "http/1.1"], this.sessions, signal);
    this.#lacksHttp2 = socket.alpnProtocol !== "h2";
    this.#http2 = this.#lacksHttp2 ? undefined : new Http2Connection(this.url.origin, socket, performance.now() - startedAt);
    if (this.#lacksHttp2) this.#spareSocket = socket.on("error", () => undefined); // an error makes it unwritable
  }
}

/** Returns a transport with connections of its own, and the function that closes them. */
export function createNodeTransport(sessions: SessionCache): { transport: Transport; closeConnections: () => void } {
  const pools = new BoundedMap<string, ConnectionPool>(MAX_NODE_COUNT);
  const transport: Transport = async (request) => {
    const url = new URL(request.url);
    if (url.protocol !== "https:") return sendWithHttp1(request);
    const poolKey = `${url.origin}/${request.pinnedKey}`;
    const pool = pools.get(poolKey) ?? new ConnectionPool(url, request.pinnedKey, sessions);
    pools.set(poolKey, pool);
    return pool.sendRequest(request);
  };
  return { transport, closeConnections: () => pools.forEach((pool) => pool.destroy()) };
}

/**
 * The transport for Node.js, whose connections and TLS sessions all its users share. As the Go SDK does, it accepts
 * the node's own key or a certificate from a trusted authority, and honors `HTTPS_PROXY` and `NO_PROXY`.
 */
export const sendWithNode = createNodeTransport(new BoundedMap(MAX_NODE_COUNT)).transport;
