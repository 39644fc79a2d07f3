import type { Scope } from "../concurrency/scope.js";
import { TallyrodError } from "../errors.js";
import { BoundedMap } from "../protocol/bounded-map.js";
import { decodeText, generateRandomHex, type Hex, ZERO_HASH } from "../protocol/bytes.js";
import { describeError, getElement, isFulfilled } from "../protocol/check.js";
import type { Endpoint } from "../protocol/configuration.js";
import { hashKey } from "../protocol/hash.js";
import { DialBudget, isFallback, type Provider } from "./budget.js";
import { NodeHealth } from "./health.js";
import { type CallPlan, HedgedCall, MAX_DOWNLOAD_MS_PER_BYTE, type ReplicaPlan } from "./hedge.js";
import { Limiter } from "./limiter.js";
import { INITIAL_ROUND_TRIP_MS, RoundTrip } from "./round-trip.js";
import { getHttpStatus, getRetryAfterMs, OVERLOADED_STATUS, StatusError } from "./status-error.js";
import { readBody, type Transport } from "./transport.js";

export type { Provider };

/** How long a node that failed or stayed silent is tried last. */
const SUSPENSION_MS = 5000;
const MAX_REFUSAL_BYTES = 1024;
/** Fits TCP's initial window, so such an exchange takes one round trip. */
const MAX_SMALL_TRANSFER_BYTES = 14 << 10;
/** `fetch` reports no upload progress, so a request is given its time at 250 KB/s. */
const UPLOAD_MS_PER_BYTE = 0.004;
/** A larger request is copied to another node only after a probe. */
const MAX_UNPROBED_BYTES = 64 << 10;
const PROBE_TIMEOUT_MS = 2000;
const PROBE_INTERVAL_MS = 1000;
/** How long successful probes hold back a copy before its trial. */
const TRIAL_DELAY_MS = 3000;
/** Exceeds the largest response to a write. */
const MAX_WRITE_RESPONSE_BYTES = 512 << 10;
/** Exceeds what one key without its value adds to the response to a read. */
const MAX_RECORD_BYTES = 10 << 10;

/** Lets a caller end its call between two attempts. */
export interface AttemptHook {
  /** Precedes each request to a node. It may cancel the call's scope, and must not throw. */
  beforeAttempt?: (() => Promise<unknown>) | undefined;
}

/** One request that any of several nodes can answer. */
export interface NodeCall<T> extends CallPlan<T>, AttemptHook {
  route: string;
  request?: Uint8Array<ArrayBuffer>;
  /** Decodes and verifies a response. If it throws, the node has failed. */
  parse: (response: Uint8Array, endpoint: Endpoint) => T | Promise<T>;
  /** The estimate that the call's durations feed. */
  latency?: RoundTrip;
  /** Bytes beyond it do not postpone the timeout. */
  maxResponseBytes?: number;
}

/** The number of edges that a client keeps. */
export const MAX_EDGES = 2;

/** A read or a write for any replica of a log. */
export interface ServerRequest extends AttemptHook {
  route: string;
  request: Uint8Array<ArrayBuffer>;
  isWrite: boolean;
  /** Marks a read for which a write waits. The client never sheds it. */
  servesWrite?: boolean;
  /** The number of keys of a read that asks for no value. */
  recordCount?: number;
  /** The URLs of replicas to try last. */
  avoidedUrls?: string[] | undefined;
  /** The URLs of replicas that get no attempt, not even a hedge, unless it names all. */
  excludedUrls?: string[];
}

/** Calls nodes with failover, hedging and backoff, and keeps the client on one replica. */
export class Nodes {
  /** Orders the nodes for this client. With a stored seed it returns to the same replica, and can resume its TLS session. */
  seed: Hex = generateRandomHex(32);
  readonly roundTrip = new RoundTrip();
  /** Precedes each request. It may return a function that is called at the request's end. */
  onRequest: ((endpoint: Endpoint, route: string) => ((hasResponse: boolean) => void) | undefined) | undefined;
  /** The cluster replicates each copy of a write, so the hedge delay of reads would multiply the writes just when they are slow. */
  readonly #writeLatency = new RoundTrip();
  readonly #budget = new DialBudget();
  readonly #readLimiter = new Limiter();
  readonly #writeLimiter = new Limiter();
  readonly #lookupLimiter = new Limiter();
  readonly #health = new BoundedMap<string, NodeHealth>(512);
  /** The size of the running large requests, which share the uplink. */
  #uploadByteCount = 0;
  #currentUrl: string | undefined;
  #rejectedUrl: string | undefined;

  constructor(
    private readonly transport: Transport,
    readonly endpointOverrides: Record<string, string>,
  ) {}

  /** Returns the URL to connect to for `route`. */
  getUrl({ url }: Endpoint, route: string): string {
    return (this.endpointOverrides[url] ?? url).replace(/\/$/, "") + route;
  }

  /** Returns `endpoints` in this client's own order. By rendezvous hashing, a node that is added or removed moves only its own share of clients. */
  orderEndpoints(endpoints: Endpoint[]): Endpoint[] {
    const ranked = endpoints.map((endpoint) => ({ endpoint, rank: parseInt(hashKey(this.seed + endpoint.url), 16) }));
    return ranked.sort((first, second) => first.rank - second.rank).map(({ endpoint }) => endpoint);
  }

  /** Reports whether a request to `endpoint` probably needs no handshake. */
  isConnected(endpoint: Endpoint): boolean {
    return this.#getHealth(endpoint).isConnected(performance.now());
  }

  /** Returns the node of `provider` to which the client has a connection, or will have. It prefers a silent one to a dial outside the budget. */
  getCurrentServer(provider: Provider): Endpoint {
    const ordered = this.#orderServers(provider);
    const first = getElement(ordered, 0);
    if (!this.#needsDial(first)) return first;
    const isFallbackDial = isFallback(provider, first) && first.url !== this.#currentUrl;
    return ordered.find((node) => this.#getHealth(node).callCount > 0) ?? (isFallbackDial ? getElement(provider.edges, 0) : first);
  }

  /** Returns the healthy ones of `listed` that this client prefers, and moves it there unless it is on one of them. */
  selectEdges(listed: Endpoint[]): Endpoint[] {
    const edges = this.#moveSuspendedLast(this.orderEndpoints(listed)).slice(0, MAX_EDGES);
    if (edges.length > 0 && !edges.some(({ url }) => url === this.#currentUrl)) this.#currentUrl = undefined;
    return edges;
  }

  /** Moves the client away from a replica whose response failed verification. */
  rejectServer({ url }: Endpoint): void {
    this.#rejectedUrl = url;
  }

  /** Makes one request to one node. `onProgress` gets the number of bytes received so far. */
  callNode(
    parent: Scope,
    endpoint: Endpoint,
    route: string,
    body = new Uint8Array(),
    onProgress?: (byteCount: number) => void,
  ): Promise<Uint8Array> {
    return parent.run(async (scope) => {
      const { signal } = scope;
      const url = this.getUrl(endpoint, route);
      const exchangeMessages = async () => {
        const response = await this.transport({
          url,
          pinnedKey: endpoint.publicKey === ZERO_HASH ? undefined : endpoint.publicKey,
          body,
          signal,
          timeoutMs: scope.deadline?.remainingMs,
        });
        return { status: response.status, content: await readBody(response, onProgress) };
      };
      const finishRequest = this.onRequest?.(endpoint, route);
      const { status, content } = await scope.wait(exchangeMessages()).catch((error: unknown) => {
        finishRequest?.(false);
        signal.throwIfAborted();
        this.#getHealth(endpoint).recordNetworkError();
        throw new TallyrodError("unavailable", `${url}: ${describeError(error)}`);
      });
      finishRequest?.(true);
      const health = this.#getHealth(endpoint);
      const refusal = status === 200 ? undefined : new StatusError(status, url, decodeText(content.subarray(0, MAX_REFUSAL_BYTES)));
      health.recordResponse(status === OVERLOADED_STATUS && refusal?.retryAfterMs ? "busy" : refusal ? "error" : "answer");
      if (refusal) throw refusal;
      return content;
    });
  }

  /** Returns the first response of any replica. It fails with a refusal only if most replicas refuse and none answers. */
  async callServer(
    scope: Scope,
    provider: Provider,
    { route, request, isWrite, servesWrite, recordCount = 0, avoidedUrls, excludedUrls, beforeAttempt }: ServerRequest,
  ): Promise<{ encoded: Uint8Array; server: Endpoint }> {
    const limiter = isWrite ? this.#writeLimiter : servesWrite ? this.#lookupLimiter : this.#readLimiter;
    const isUsable = ({ url }: Endpoint) => url !== this.#rejectedUrl && !avoidedUrls?.includes(url) && !excludedUrls?.includes(url);
    // The other nodes probably have the problem of a busy one, and handshakes would prolong it.
    const findLiveNode = (target: Endpoint, startedAt: number) => {
      const isServer = !provider.edges.includes(target);
      return [...provider.edges, ...(isServer ? provider.servers : [])]
        .filter((node) => node !== target && isUsable(node))
        .map((node) => ({
          node,
          endsAt: this.#getHealth(node).getDeferralEnd(
            provider.edges.includes(node),
            isServer,
            provider.edges.length,
            startedAt,
            this.#budget.busyEndsAt,
          ),
        }))
        .sort((first, second) => second.endsAt - first.endsAt)[0];
    };
    const replicas: ReplicaPlan = {
      getDeferralEnd: (target, startedAt) => findLiveNode(target, startedAt)?.endsAt ?? 0,
      budget: this.#budget,
      isOverloaded: () => this.#readLimiter.isOverloaded,
      provider,
      needsDial: (endpoint) => this.#needsDial(endpoint),
      onOverload: (refusal) => limiter.recordRefusal(refusal, limiter !== this.#readLimiter ? 0 : getRetryAfterMs(refusal)),
    };
    const results = await limiter.run(scope, () => {
      const servers = this.#orderServers(provider, avoidedUrls);
      const included = servers.filter(({ url }) => !excludedUrls?.includes(url));
      const candidates = included.length > 0 ? included : servers;
      const first = getElement(candidates, 0);
      const now = performance.now();
      const live = this.#getHealth(first).isConnected(now) ? undefined : findLiveNode(first, now);
      const call = {
        endpoints: this.#admitFirstAttempt([...new Set([live && live.endsAt > now ? live.node : first, ...candidates])], provider),
        route,
        request,
        beforeAttempt,
        parse: (encoded: Uint8Array, server: Endpoint) => ({ encoded, server }),
        latency: isWrite ? this.#writeLatency : this.roundTrip,
        maxResponseBytes: isWrite || recordCount > 0 ? MAX_WRITE_RESPONSE_BYTES + recordCount * MAX_RECORD_BYTES : Infinity,
      };
      return this.#runCall(scope, call, replicas);
    });
    const result = getElement(results, 0);
    this.#currentUrl = result.server.url;
    return result;
  }

  /** Returns the first result of any node. */
  async callAny<T>(scope: Scope, call: NodeCall<T>): Promise<T> {
    return (await this.callMany(scope, call))[0] as T;
  }

  /** Returns at least `neededCount` results. Suspended nodes are tried last. */
  callMany<T>(scope: Scope, call: NodeCall<T>): Promise<T[]> {
    return this.#runCall(scope, { ...call, endpoints: this.#moveSuspendedLast(call.endpoints) });
  }

  #needsDial(endpoint: Endpoint): boolean {
    const health = this.#getHealth(endpoint);
    return health.callCount === 0 && !health.isConnected(performance.now());
  }

  /** Returns `servers`, after one that is being called if the first needs a dial that the budget lacks. */
  #admitFirstAttempt(servers: Endpoint[], provider: Provider): Endpoint[] {
    const [first, now] = [getElement(servers, 0), performance.now()];
    const busy = servers.find((server) => this.#getHealth(server).callCount > 0);
    const isConnected = (server: Endpoint) => this.#getHealth(server).isConnected(now);
    const isFallbackDial = isFallback(provider, first);
    // The only connection of a client is free, unless it is to a server in place of an edge.
    if ((!busy && !isFallbackDial) || isConnected(first)) return servers;
    if (this.#needsDial(first) && now >= this.#budget.getDialTime(this.#getHealth(first), now, busy !== undefined, isFallbackDial)) {
      this.#budget.spend(this.#getHealth(first), provider, first);
      return servers;
    }
    // A call does not wait for another's dial while a connection is open, because an overloaded node serves handshakes last.
    return [...new Set([servers.find(isConnected) ?? busy ?? servers.find((node) => !isFallback(provider, node)) ?? first, ...servers])];
  }

  #moveSuspendedLast(endpoints: Endpoint[]): Endpoint[] {
    return [...endpoints].sort((first, second) => Number(this.#isSuspended(first)) - Number(this.#isSuspended(second)));
  }

  #orderServers({ edges, servers }: Provider, avoidedUrls: string[] = []): Endpoint[] {
    const getRank = (server: Endpoint) => {
      if (server.url === this.#rejectedUrl || avoidedUrls.includes(server.url)) return 4 + avoidedUrls.lastIndexOf(server.url);
      return this.#isSuspended(server) ? 2 : Number(server.url !== this.#currentUrl);
    };
    // Passing several silent servers outlasts their suspension, so the least recently suspended one comes first.
    const ordered = this.orderEndpoints(servers).sort(
      (first, second) => this.#getHealth(first).suspendedUntil - this.#getHealth(second).suspendedUntil,
    );
    return [...edges, ...ordered].sort((first, second) => getRank(first) - getRank(second));
  }

  #runCall<T>(parent: Scope, call: NodeCall<T>, replicas?: ReplicaPlan): Promise<T[]> {
    const requestByteCount = call.request?.length ?? 0;
    const uploadMs = Math.max(requestByteCount - MAX_SMALL_TRANSFER_BYTES, 0) * UPLOAD_MS_PER_BYTE;
    const calledAt = performance.now();
    const byteCounts = new Map<Endpoint, number>();
    // Only the largest download, of one attempt or of the latest at every node, postpones the timeout. Repeating one does not.
    let maxByteCount = MAX_SMALL_TRANSFER_BYTES;
    // Nor does any after the needed results, because every further node may be faulty.
    let missingCount = call.neededCount ?? 1;
    const suspend = (endpoint: Endpoint) => {
      if (!call.holdMs) this.#getHealth(endpoint).suspendedUntil = performance.now() + SUSPENSION_MS;
    };
    const attempt = async (scope: Scope, endpoint: Endpoint, onProgress: (byteCount: number) => void) => {
      const startedAt = performance.now();
      const health = this.#getHealth(endpoint);
      const isConnected = health.isConnected(startedAt);
      const isFallbackNode = replicas !== undefined && isFallback(replicas.provider, endpoint);
      if (replicas) health.callCount++;
      const recordProgress = (byteCount: number) => {
        onProgress(byteCount);
        // Hedged attempts share the client's link, so each may be too slow although the link is not.
        const totalBytes = [...byteCounts.set(endpoint, byteCount).values()].reduce((sum, count) => sum + count);
        if (totalBytes * MAX_DOWNLOAD_MS_PER_BYTE >= performance.now() - calledAt) byteCount = totalBytes;
        byteCount = Math.min(byteCount, call.maxResponseBytes ?? Infinity);
        if (byteCount > maxByteCount && missingCount > 0)
          scope.deadline?.recordDownload((byteCount - maxByteCount) * MAX_DOWNLOAD_MS_PER_BYTE);
        maxByteCount = Math.max(maxByteCount, byteCount);
      };
      if (call.beforeAttempt) await call.beforeAttempt();
      const response = await (
        !replicas || replicas.budget.admitAttempt(health)
          ? this.callNode(scope, endpoint, call.route, call.request, recordProgress)
          : Promise.reject(new TallyrodError("unavailable", `${this.getUrl(endpoint, call.route)}: the latest connections have failed`))
      )
        .catch((error: unknown) => {
          const status = getHttpStatus(error);
          if (!scope.signal.aborted && (status === 0 || status >= 500)) suspend(endpoint);
          if (!scope.signal.aborted) replicas?.budget.recordOutcome(health, isFallbackNode, error);
          throw error;
        })
        .finally(() => replicas && health.callCount--);
      replicas?.budget.recordOutcome(health, isFallbackNode);
      if (requestByteCount + response.length <= MAX_SMALL_TRANSFER_BYTES && !call.holdMs) {
        const durationMs = performance.now() - startedAt;
        if (call.latency && isConnected) call.latency.addSample(durationMs);
        else this.roundTrip.setProvisionalEstimate(durationMs);
      }
      const result = await call.parse(response, endpoint);
      missingCount--;
      return result;
    };
    const uploading = new Set<Endpoint>();
    // A copy would halve the rate of a slow uplink, so it waits while the node of a running upload answers other requests. One for a quorum is no copy.
    const attemptUpload: typeof attempt = async (scope, endpoint, onProgress) => {
      let trialAt = performance.now() + TRIAL_DELAY_MS;
      for (const other of uploading.size < missingCount ? [] : uploading) {
        const isPlausible = () => uploading.has(other) && performance.now() < calledAt + this.#uploadByteCount * MAX_DOWNLOAD_MS_PER_BYTE;
        while (isPlausible() && (await this.#probeNode(scope, other))) {
          if (performance.now() >= trialAt) {
            // A probe can succeed on a new connection while the upload's is dead. So the copy gets one trial, with the time that a fast uplink needs.
            trialAt = Infinity;
            const runTrial = (trial: Scope) =>
              attempt(trial, endpoint, onProgress).then(
                (result) => ({ result }),
                (error: unknown) => {
                  if (!trial.signal.aborted) throw error;
                },
              );
            const success = await scope.run(runTrial, { timeoutMs: this.roundTrip.extendTimeout(PROBE_TIMEOUT_MS + uploadMs) });
            if (success) return success.result;
          }
          await scope.sleep(PROBE_INTERVAL_MS);
        }
      }
      uploading.add(endpoint);
      this.#uploadByteCount += requestByteCount;
      return attempt(scope, endpoint, onProgress).finally(() => {
        uploading.delete(endpoint);
        this.#uploadByteCount -= requestByteCount;
      });
    };
    const edgeDelayMs = replicas?.provider.edges.length && this.roundTrip.isMeasured ? this.roundTrip.edgeHedgeDelayMs : 0;
    // The provider can inflate the estimate, so that one silent auditor would hold the call.
    const excessMs = replicas ? 0 : Math.max(this.roundTrip.estimateMs - INITIAL_ROUND_TRIP_MS, 0);
    parent.deadline?.recordUpload(uploadMs);
    return parent.run((scope) =>
      new HedgedCall<T>(scope, {
        ...call,
        roundTripMs: this.roundTrip.estimateMs - excessMs,
        hedgeDelayMs: Math.max((call.latency?.isMeasured ? call.latency : this.roundTrip).hedgeDelayMs, edgeDelayMs) + uploadMs - excessMs,
        attempt: requestByteCount > MAX_UNPROBED_BYTES ? attemptUpload : attempt,
        getHealth: (endpoint) => this.#getHealth(endpoint),
        onSilence: suspend,
        replicas,
      }).run(),
    );
  }

  #probeNode(parent: Scope, endpoint: Endpoint): Promise<boolean> {
    const timeoutMs = this.roundTrip.extendTimeout(PROBE_TIMEOUT_MS);
    return isFulfilled(parent.run((scope) => this.callNode(scope, endpoint, "/v1/ping"), { timeoutMs }));
  }

  #isSuspended(endpoint: Endpoint): boolean {
    return (this.#health.get(endpoint.url)?.suspendedUntil ?? 0) > performance.now();
  }

  #getHealth({ url }: Endpoint): NodeHealth {
    const health = this.#health.get(url) ?? new NodeHealth();
    this.#health.set(url, health);
    return health;
  }
}
