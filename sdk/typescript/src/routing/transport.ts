import type { Hex } from "../protocol/bytes.js";
import { check } from "../protocol/check.js";
import { MAX_MESSAGE_BYTES } from "../protocol/receipt.js";

/** One HTTP POST to a node. */
export interface TransportRequest {
  url: string;
  /** The key that the node's own TLS certificate has. A certificate from a trusted authority, as a proxy has, is accepted too. */
  pinnedKey: Hex | undefined;
  body: Uint8Array<ArrayBuffer>;
  signal: AbortSignal;
  /** How long the caller will still wait, if that is known. A node drops the request after that. */
  timeoutMs?: number | undefined;
}

/** The answer to a {@link TransportRequest}. Nothing in it is trusted. */
export interface TransportResponse {
  status: number;
  body: AsyncIterable<Uint8Array> | Iterable<Uint8Array>;
}

/** Sends a request. It rejects after a network error or an abort. */
export type Transport = (request: TransportRequest) => Promise<TransportResponse>;

/** The TLS sessions of verified connections, by address and pinned key. */
export type SessionCache = Map<string, Uint8Array>;

/** A POST without headers needs no CORS preflight. Cookies and the referrer are withheld from the provider. */
export const FETCH_OPTIONS = { method: "POST", credentials: "omit", referrerPolicy: "no-referrer", redirect: "error" } as const;

/** The default transport. `fetch` cannot pin a key, so it needs certificates that the platform trusts. */
export const sendWithFetch: Transport = async ({ url, body, signal }) => {
  const response = await fetch(url, { ...FETCH_OPTIONS, body, signal });
  return { status: response.status, body: response.body ? readChunks(response.body.getReader()) : [] };
};

async function* readChunks(reader: ReadableStreamDefaultReader<Uint8Array>): AsyncIterable<Uint8Array> {
  for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) yield chunk.value;
}

/** Collects a response of at most {@link MAX_MESSAGE_BYTES}, and calls `onProgress` with the byte count so far whenever a part arrives. */
export async function readBody(response: TransportResponse, onProgress?: (byteCount: number) => void): Promise<Uint8Array> {
  const chunks = [];
  let byteCount = 0;
  for await (const chunk of response.body) {
    check((byteCount += chunk.length) <= MAX_MESSAGE_BYTES, `response exceeds ${MAX_MESSAGE_BYTES} bytes`);
    chunks.push(chunk);
    onProgress?.(byteCount);
  }
  const body = new Uint8Array(byteCount);
  for (const chunk of chunks.reverse()) body.set(chunk, (byteCount -= chunk.length));
  return body;
}
