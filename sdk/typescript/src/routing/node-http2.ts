import * as http2 from "node:http2";
import type { Socket } from "node:net";
import { MAX_DOWNLOAD_MS_PER_BYTE } from "./hedge.js";
import type { TransportRequest, TransportResponse } from "./transport.js";

/** The flow-control window. The default of 64 KiB would limit a download to that much per round trip. */
const WINDOW_BYTES = 4 << 20;
const PING_TIMEOUT_MS = 10_000;
/** A connection counts as dead, as after a change of network, if a request is aborted after this long without a response byte. */
export const SILENCE_TIMEOUT_MS = 1500;

/** Outlasts a short stall of the node, after which a further handshake would only delay its recovery. */
const STALL_TIMEOUT_MS = 4000;

/** Returns the header with the remaining time of `request`. A browser sends none, because it would need a CORS preflight. */
export function getTimeoutHeader({ timeoutMs }: TransportRequest): Record<string, number> {
  return timeoutMs === undefined ? {} : { "tallyrod-timeout": Math.max(Math.ceil(timeoutMs), 1) };
}

/** One HTTP/2 connection. It keeps the process alive only while it has a request. */
export class Http2Connection {
  readonly #session: http2.ClientHttp2Session;
  #requestCount = 0;
  /** The size of the open requests, behind which a ping may wait. */
  #requestByteCount = 0;
  #isPinging = false;

  constructor(
    origin: string,
    private readonly socket: Socket,
    /** How long the connection took to open, which is at least two round trips. */
    private readonly handshakeMs = 0,
  ) {
    this.#session = http2.connect(origin, {
      createConnection: () => socket,
      settings: { initialWindowSize: WINDOW_BYTES, enablePush: false },
    });
    this.#session.on("error", () => undefined); // each request gets the error too
    this.#session.setLocalWindowSize(WINDOW_BYTES);
  }

  /** Whether the connection takes further requests. */
  get isOpen(): boolean {
    return !this.#session.closed && !this.#session.destroyed;
  }

  /** Sends `request` on a new stream. */
  sendRequest(request: TransportRequest): Promise<TransportResponse> {
    const { url, body, signal } = request;
    return new Promise((resolve, reject) => {
      const stream = this.#session.request({
        ":method": "POST",
        ":path": new URL(url).pathname,
        "content-length": body.length,
        ...getTimeoutHeader(request),
      });
      const [sentAt, bytesRead] = [performance.now(), this.socket.bytesRead];
      if (this.#requestCount++ === 0) this.#session.ref();
      this.#watchSilence(stream, body.length);
      signal.addEventListener("abort", () => {
        reject(signal.reason as Error);
        if (!stream.readableEnded) this.#checkLiveness();
        stream.close(http2.constants.NGHTTP2_CANCEL);
        if (this.socket.bytesRead === bytesRead && performance.now() - sentAt >= SILENCE_TIMEOUT_MS) this.close();
      });
      stream.on("error", reject).on("response", (headers) => resolve({ status: headers[":status"] ?? 0, body: readStream(stream) }));
      stream.on("close", () => {
        if (--this.#requestCount === 0) this.#session.unref();
        reject(new Error(`HTTP/2 stream closed with code ${stream.rstCode}`));
      });
      stream.end(body);
    });
  }

  /** Ends the connection and its requests. */
  close(): void {
    this.#session.destroy(new Error("the client closed the HTTP/2 connection")); // without an error, a truncated body ends normally
    this.socket.destroy();
  }

  /** Closes the connection if neither `stream` nor a ping gets any byte, so that the call tries a new one before its timeout. */
  #watchSilence(stream: http2.ClientHttp2Stream, byteCount: number): void {
    const { bytesRead } = this.socket;
    const isSilent = () => this.isOpen && this.socket.bytesRead === bytesRead;
    const sendPing = () => {
      if (!isSilent()) return;
      this.#session.ping(() => undefined);
      const timeoutMs = STALL_TIMEOUT_MS + this.handshakeMs + this.#requestByteCount * MAX_DOWNLOAD_MS_PER_BYTE;
      // A blocked event loop runs its timers before it reads the answer.
      timer = setTimeout(() => setImmediate(() => isSilent() && this.close()), timeoutMs);
    };
    let timer = setTimeout(sendPing, SILENCE_TIMEOUT_MS);
    this.#requestByteCount += byteCount;
    stream.on("close", () => {
      this.#requestByteCount -= byteCount;
      clearTimeout(timer);
    });
  }

  /** Closes a connection on which nothing arrives any more, as after a change of network. */
  #checkLiveness(): void {
    if (this.#isPinging || !this.isOpen) return;
    const { bytesRead } = this.socket;
    this.#isPinging = true;
    this.#session.ping(() => undefined);
    const closeIfSilent = () => {
      this.#isPinging = false;
      if (this.socket.bytesRead === bytesRead) this.close();
    };
    setTimeout(closeIfSilent, PING_TIMEOUT_MS).unref();
  }
}

/** A stream whose connection is lost ends without an error, and its truncated body would count as a rejected response. */
async function* readStream(stream: http2.ClientHttp2Stream): AsyncIterable<Uint8Array> {
  yield* stream as AsyncIterable<Uint8Array>;
  if (stream.rstCode) throw new Error(`HTTP/2 stream closed with code ${stream.rstCode}`);
}
