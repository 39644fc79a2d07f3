import { once } from "node:events";
import * as http from "node:http";
import type { Socket } from "node:net";
import { getProxyForUrl } from "proxy-from-env";
import { check } from "../protocol/check.js";

const LOOPBACK_ADDRESS = /^(localhost|127(\.\d+){3}|\[::1\]):/i;

/** Returns a connection to `address` (HOST:PORT) through the proxy that `HTTPS_PROXY` and `NO_PROXY` select, or undefined without one. */
export async function openTunnel(address: string, signal: AbortSignal): Promise<Socket | undefined> {
  const proxyUrl = LOOPBACK_ADDRESS.test(address) ? "" : getProxyForUrl(`https://${address}`);
  if (!proxyUrl) return undefined;
  const { protocol, origin, username, password } = new URL(proxyUrl);
  check(protocol === "http:", `HTTPS_PROXY has scheme ${protocol}; expected http:`);
  const credentials = Buffer.from(decodeURIComponent(`${username}:${password}`)).toString("base64");
  const headers = { Host: address, ...(username && { "Proxy-Authorization": `Basic ${credentials}` }) };
  const request = http.request(origin, { method: "CONNECT", path: address, headers, agent: false, signal });
  request.on("socket", (socket) => socket.unref()).end();
  const [{ statusCode }, socket] = (await once(request, "connect")) as [http.IncomingMessage, Socket];
  if (statusCode === 200) return socket;
  socket.destroy();
  throw new Error(`proxy ${origin}: CONNECT ${address} returned status ${statusCode}`);
}
