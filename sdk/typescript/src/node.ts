import { readFile } from "node:fs/promises";
import { Client } from "./client/client.js";
import type { ClientOptions } from "./client/options.js";
import { checkType, createInvalidError } from "./errors.js";
import { BoundedMap } from "./protocol/bounded-map.js";
import { isFulfilled, isObject, tryCall } from "./protocol/check.js";
import { bytes, decode, encode, list, string, struct, versioned } from "./protocol/codec.js";
import { createNodeTransport, MAX_NODE_COUNT, sendWithNode } from "./routing/node-transport.js";
import type { SessionCache } from "./routing/transport.js";
import { importSigner } from "./signer.js";
import { openDirectoryStore } from "./store/directory.js";
import { parseGenesis } from "./verify.js";

export { openDirectoryStore, sendWithNode };

const TLS_SESSIONS_KEY = "tls-sessions";
const TlsSessions = versioned(list(struct({ name: string(1024), session: bytes(1 << 20) }), MAX_NODE_COUNT));

/** Configures {@link openClient}. */
export interface NodeClientOptions extends Omit<ClientOptions, "genesis" | "store" | "signer" | "transport"> {
  genesisFile: string;
  /** Holds the client's state. It is created if it is missing. */
  stateDirectory: string;
  /** The PKCS #8 PEM key that signs writes. A reader has none. */
  keyFile?: string | undefined;
}

function readText(optionName: string, path: string): Promise<string> {
  return readFile(path, "utf8").catch((error: unknown) => Promise.reject(createInvalidError(optionName, error)));
}

/** Returns a client with a durable store that also keeps its TLS sessions for the next client. */
export async function openClient(nodeOptions: NodeClientOptions): Promise<Client> {
  checkType(isObject(nodeOptions), "options", nodeOptions, "an object");
  const { genesisFile, stateDirectory, keyFile, ...options } = nodeOptions;
  const genesis = parseGenesis(await readText("genesisFile", genesisFile));
  const signer = keyFile === undefined ? undefined : await importSigner(await readText("keyFile", keyFile));
  const store = await openDirectoryStore(stateDirectory);
  // A failure to load or store the sessions costs only a full handshake.
  const stored = await store.get(TLS_SESSIONS_KEY).catch(() => undefined);
  const sessions: SessionCache = new BoundedMap(MAX_NODE_COUNT);
  for (const { name, session } of tryCall(() => stored && decode(TlsSessions, stored)) ?? []) sessions.set(name, session);
  const { transport, closeConnections } = createNodeTransport(sessions);
  const close = async () => {
    closeConnections();
    const encoded = encode(
      TlsSessions,
      [...sessions].map(([name, session]) => ({ name, session })),
    );
    await isFulfilled(store.update(TLS_SESSIONS_KEY, () => new Map([[TLS_SESSIONS_KEY, encoded]])));
    await store.close();
  };
  return Client.open({ ...options, genesis, signer, store: { ...store, close }, transport });
}
