import { once } from "node:events";
import { isIP } from "node:net";
import * as tls from "node:tls";
import type { Hex } from "../protocol/bytes.js";
import { connectTcp, resolveAddresses } from "./node-tcp.js";
import { openTunnel } from "./node-tunnel.js";
import type { SessionCache } from "./transport.js";

/** The DER of an Ed25519 SubjectPublicKeyInfo, up to the key. */
const ED25519_KEY_PREFIX = "302a300506032b6570032100";
/** Asks a node for the certificate of its own key, whatever the SNI name. */
const PINNED_PROTOCOL = "tallyrod-pinned";
/** Covers TCP and TLS. The resolver has its own timeout for each nameserver. */
const HANDSHAKE_TIMEOUT_MS = 10_000;
/** Covers a proxy's own name resolution and connection attempts. */
const TUNNEL_TIMEOUT_MS = 60_000;

function verifyPeer(socket: tls.TLSSocket, pinnedKey: Hex | undefined): void {
  if (socket.authorized || socket.isSessionReused()) return;
  const problem = `is not from a trusted authority for its host (${String(socket.authorizationError)})`;
  if (!pinnedKey) throw new Error(`TLS certificate ${problem}`);
  const keyInfo = socket.getPeerX509Certificate()?.publicKey.export({ type: "spki", format: "der" }).toString("hex");
  if (keyInfo !== ED25519_KEY_PREFIX + pinnedKey) throw new Error(`TLS certificate does not have key ${pinnedKey}, and ${problem}`);
}

/** Returns a connection whose peer has proved `pinnedKey`, or a certificate for the host of `url` from a trusted authority. */
export async function connectTls(
  url: URL,
  pinnedKey: Hex | undefined,
  protocols: string[],
  sessions: SessionCache,
  signal?: AbortSignal,
): Promise<tls.TLSSocket> {
  const host = url.hostname.replace(/^\[|\]$/g, "");
  const port = Number(url.port || 443);
  const address = `${url.hostname}:${port}`;
  const sessionKey = `${address}/${pinnedKey ?? ""}`;
  const session = sessions.get(sessionKey);
  const timeout = new AbortController();
  signal?.addEventListener("abort", () => timeout.abort());
  let timer: ReturnType<typeof setTimeout> | undefined;
  let socket: tls.TLSSocket | undefined;
  try {
    const tunnel = await openTunnel(address, AbortSignal.timeout(TUNNEL_TIMEOUT_MS));
    const addresses = tunnel ? [] : await resolveAddresses(host);
    if (signal?.aborted) tunnel?.destroy();
    signal?.throwIfAborted();
    timer = setTimeout(() => timeout.abort(), HANDSHAKE_TIMEOUT_MS).unref();
    socket = tls.connect({
      host,
      socket: tunnel ?? (await connectTcp(addresses, port, timeout.signal)),
      servername: isIP(host) ? undefined : host,
      session: session && Buffer.from(session),
      ALPNProtocols: pinnedKey ? [...protocols, PINNED_PROTOCOL] : protocols,
      minVersion: "TLSv1.3",
      rejectUnauthorized: false, // verifyPeer decides
    });
    await once(socket.setNoDelay().unref(), "secureConnect", { signal: timeout.signal });
    verifyPeer(socket, pinnedKey);
    return socket.on("session", (ticket) => sessions.set(sessionKey, ticket));
  } catch (error) {
    socket?.destroy();
    throw timeout.signal.aborted && !signal?.aborted ? new Error(`TLS handshake timeout after ${HANDSHAKE_TIMEOUT_MS} ms`) : error;
  } finally {
    clearTimeout(timer);
  }
}
