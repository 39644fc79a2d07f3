import dns from "node:dns";
import { once } from "node:events";
import { connect, type Socket } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";

/** The time after which the next address is tried too, as in RFC 8305. */
const ATTEMPT_DELAY_MS = 250;

/** Returns the addresses of `host` in the resolver's order, but with alternating families. */
export async function resolveAddresses(host: string): Promise<string[]> {
  const found = await promisify<string, dns.LookupAllOptions, dns.LookupAddress[]>(dns.lookup)(host, { all: true, hints: dns.ADDRCONFIG });
  const getRank = (entry: dns.LookupAddress) => found.filter(({ family }) => family === entry.family).indexOf(entry);
  return [...found].sort((first, second) => getRank(first) - getRank(second)).map(({ address }) => address);
}

/**
 * Returns the first connection to any of `addresses`, or throws the error of the first address. Node.js would
 * close each attempt when it starts the next, so a handshake of over 250 ms would lose to an unusable address.
 */
export async function connectTcp(addresses: string[], port: number, signal: AbortSignal): Promise<Socket> {
  const sockets: Socket[] = [];
  let connected: Socket | undefined;
  let turn: Promise<unknown> = Promise.resolve();
  const attempts = addresses.map((host) => {
    const started = turn;
    const attempt = started.then(async () => {
      if (connected) return connected;
      const socket = connect({ host, port }).unref();
      sockets.push(socket);
      await once(socket, "connect", { signal });
      return (connected ??= socket);
    });
    turn = started.then(() => Promise.race([attempt.catch(() => undefined), sleep(ATTEMPT_DELAY_MS, undefined, { ref: false })]));
    return attempt;
  });
  try {
    return await Promise.any(attempts);
  } catch (error) {
    throw (error as AggregateError).errors[0] ?? error;
  } finally {
    for (const socket of sockets) if (socket !== connected) socket.destroy();
  }
}
