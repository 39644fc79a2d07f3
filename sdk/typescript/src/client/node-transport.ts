import * as http from "node:http";
import * as https from "node:https";
import type { Duplex } from "node:stream";
import * as tls from "node:tls";
import { BoundedMap } from "../protocol/bounded-map.js";
import type { Hex } from "../protocol/bytes.js";
import type { Transport } from "./transport.js";

/** The DER of an Ed25519 SubjectPublicKeyInfo, up to the key. */
const ED25519_KEY_PREFIX = "302a300506032b6570032100";
const HANDSHAKE_TIMEOUT_MS = 10_000;

/** Hands a connection to its request only after the peer has proved `pinnedKey`. */
class PinningAgent extends https.Agent {
  constructor(private readonly pinnedKey: Hex) {
    super({ keepAlive: true });
  }

  override createConnection({ host, port }: https.RequestOptions, callback: (error: Error | null, socket: Duplex) => void): undefined {
    // The pin replaces chain validation. Without an SNI name, a node serves the certificate of its own key.
    const socket = tls
      .connect({ host: host ?? undefined, port: Number(port), minVersion: "TLSv1.3", rejectUnauthorized: false })
      .setNoDelay()
      .unref();
    const timer = setTimeout(
      () => socket.destroy(new Error(`TLS handshake timeout after ${HANDSHAKE_TIMEOUT_MS} ms`)),
      HANDSHAKE_TIMEOUT_MS,
    ).unref();
    const finishHandshake = (error: Error | null) => {
      clearTimeout(timer);
      callback(error, socket);
    };
    socket.once("error", finishHandshake).once("secureConnect", () => {
      const keyInfo = socket.getPeerX509Certificate()?.publicKey.export({ type: "spki", format: "der" }).toString("hex");
      if (keyInfo !== ED25519_KEY_PREFIX + this.pinnedKey)
        return void socket.destroy(new Error(`TLS certificate does not have key ${this.pinnedKey}`));
      socket.off("error", finishHandshake);
      finishHandshake(null);
    });
  }
}

const agents = new BoundedMap<Hex, PinningAgent>(512);

function getAgent(pinnedKey: Hex): PinningAgent {
  const agent = agents.get(pinnedKey) ?? new PinningAgent(pinnedKey);
  agents.set(pinnedKey, agent);
  return agent;
}

/** The transport for Node.js. As the Go SDK does, it pins TLS to each node's key, and uses the system roots for a node without one. */
export const sendWithNode: Transport = ({ url, pinnedKey, body, signal }) =>
  new Promise((resolve, reject) => {
    const isSecure = /^https:/i.test(url);
    const agent = isSecure && pinnedKey ? getAgent(pinnedKey) : undefined;
    const request = (isSecure ? https : http).request(url, { method: "POST", agent });
    // The signal also aborts after a complete response, whose connection must stay in the pool.
    let response: http.IncomingMessage | undefined;
    signal.addEventListener("abort", () => {
      reject(signal.reason as Error);
      if (!response?.readableEnded) request.destroy();
    });
    request.on("error", reject).on("response", (incoming) => resolve({ status: incoming.statusCode ?? 0, body: (response = incoming) }));
    request.end(body);
  });
