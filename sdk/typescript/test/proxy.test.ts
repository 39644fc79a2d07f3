// The Node.js transport behind proxies. Each request runs in a new process, which reads its trusted authorities when it starts.
import assert from "node:assert/strict";
import { once } from "node:events";
import { mkdtemp, readFile, rm, writeFile } from "node:fs/promises";
import * as http from "node:http";
import * as http2 from "node:http2";
import * as https from "node:https";
import { type AddressInfo, connect, type Server } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { pipeline } from "node:stream";
import { after, test } from "node:test";
import { TLSSocket } from "node:tls";
import { runProgram } from "./devnet.js";
import { genesis, vectors } from "./vectors.js";

const directory = await mkdtemp(join(tmpdir(), "tallyrod-proxy-"));
after(() => rm(directory, { recursive: true }));
const [keyFile, certificateFile] = [join(directory, "key.pem"), join(directory, "certificate.pem")];
const certificateOptions =
  "-x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=proxy -addext subjectAltName=DNS:node.test,DNS:localhost";
await runProgram("openssl", ["req", ...certificateOptions.split(" "), "-keyout", keyFile, "-out", certificateFile]);

async function listenOnLoopback(server: Server): Promise<number> {
  await once(server.listen(0, "127.0.0.1").unref(), "listening");
  return (server.address() as AddressInfo).port;
}

const resumptions: boolean[] = [];
const tlsPort = await listenOnLoopback(
  https.createServer({ key: await readFile(keyFile), cert: await readFile(certificateFile) }, ({ socket, url }, response) => {
    if (url?.endsWith("read")) resumptions.push(socket instanceof TLSSocket && socket.isSessionReused());
    response.end();
  }),
);
const tunnels: (string | undefined)[][] = [];
const tunnelPort = await listenOnLoopback(
  http.createServer().on("connect", ({ url, headers }, socket) => {
    tunnels.push([url, headers["proxy-authorization"]]);
    socket.write("HTTP/1.1 200 OK\r\n\r\n");
    pipeline(socket, connect(tlsPort, "127.0.0.1"), socket, () => undefined);
  }),
);

async function runScript(script: string, env: Record<string, string>): Promise<string> {
  const source = `import { openClient, sendWithNode } from "${new URL("../src/node.ts", import.meta.url).href}"; ${script}`;
  return (await runProgram(process.execPath, ["--import", "tsx", "--input-type=module", "--eval", source], { env })).stdout.trim();
}

function sendRequest(host: string, env: Record<string, string>): Promise<string> {
  const request = `{ url: "https://${host}:${tlsPort}/", pinnedKey: "${genesis.id}", body: new Uint8Array(), signal: new AbortController().signal }`;
  // A handshake alone keeps no process alive.
  return runScript(
    `setInterval(String, 1000); console.log(await sendWithNode(${request}).then(({ status }) => status, String)); process.exit()`,
    env,
  );
}

const trustingEnvironment = { NODE_EXTRA_CA_CERTS: certificateFile };

test("a proxy's certificate is accepted only from a trusted authority and for its host, also through HTTPS_PROXY", async () => {
  const env = { ...trustingEnvironment, HTTPS_PROXY: `http://user:p%40ss@127.0.0.1:${tunnelPort}` };
  assert.deepEqual([await sendRequest("localhost", env), await sendRequest("node.test", env)], ["200", "200"]);
  assert.deepEqual(tunnels, [[`node.test:${tlsPort}`, `Basic ${btoa("user:p@ss")}`]]);
  assert.match(await sendRequest("other.test", env), /does not have key .*ALTNAME/);
  assert.match(await sendRequest("localhost", {}), /does not have key .*SELF_SIGNED/);
});

test("requests share one HTTP/2 connection, a response that its loss truncates is an error, and the next request reconnects", async () => {
  const sockets: TLSSocket[] = [];
  const server = http2.createSecureServer({ key: await readFile(keyFile), cert: await readFile(certificateFile) }, ({ url }, response) => {
    if (url === "/truncated") response.write("part", () => setTimeout(() => sockets[0]?.destroy(), 50));
    else response.end("whole");
  });
  const port = await listenOnLoopback(server.on("secureConnection", (socket: TLSSocket) => sockets.push(socket)));
  const script = `
    import { text } from "node:stream/consumers";
    setInterval(String, 1000);
    const post = (path) => sendWithNode({ url: "https://localhost:${port}" + path, body: new Uint8Array(), signal: new AbortController().signal })
      .then(({ body }) => text(body)).catch(() => "error");
    console.log(...(await Promise.all([post("/"), post("/")])), await post("/truncated"), await post("/"));
    process.exit();`;
  assert.deepEqual([await runScript(script, trustingEnvironment), sockets.length], ["whole whole error whole", 2]);
});

test("the next process resumes the TLS session", async () => {
  const genesisFile = join(directory, "genesis.json");
  await writeFile(genesisFile, vectors.genesisFiles[0]?.text ?? "");
  const endpoints = [...genesis.log.servers, ...genesis.log.aggregatorGroups.flat(), ...genesis.validators];
  const endpointOverrides = Object.fromEntries(endpoints.map(({ url }) => [url, `https://localhost:${tlsPort}`]));
  const options = JSON.stringify({ genesisFile, endpointOverrides, stateDirectory: join(directory, "state") });
  for (let count = 0; count < 2; count++) {
    await runScript(
      `const client = await openClient(${options}); await client.get("key").catch(String); await client.close()`,
      trustingEnvironment,
    );
    assert.equal(resumptions.splice(0)[0], count > 0);
  }
});
