// Records that the online key of an owner policy has signed or endorsed.
import assert from "node:assert/strict";
import { after, test } from "node:test";
import { decodeValue, interceptRequests, loadSigner, openTestClient, waitForAbort } from "./clients.js";
import { Devnet, findProgram, runProgram } from "./devnet.js";

const devnet = await Devnet.start();
after(() => devnet.stop());

async function runOffline(...commandArguments: string[]): Promise<string> {
  return (await runProgram(findProgram("tallyrod"), commandArguments, { cwd: devnet.directory })).stdout.trim();
}

test("readers follow an owner policy, also without the provider", async (context) => {
  const [root = "", online = "", late = ""] = await Promise.all(
    ["root", "online", "late"].map((name) => runOffline("keygen", `nodes/${name}.key`)),
  );
  await runOffline("owner", "propose", "policy.json", "--root", root, "--threshold", "1", "--online-key", online);
  for (const path of ["nodes/root.key", "nodes/owner.key"]) await runOffline("owner", "sign", "policy.json", "--key-file", path);
  await runOffline("owner", "apply", "policy.json");
  await runOffline("publisher", "add", "late", late, "--key-file", "nodes/online.key");
  await (await openTestClient(context, devnet, { signer: await loadSigner(devnet, "online"), isOwner: true })).put("by-owner", "owner");
  await (await openTestClient(context, devnet, { signer: await loadSigner(devnet, "late") })).put("late/key", "late");

  const silentProvider = interceptRequests((request, forward) =>
    devnet.genesis.log.servers.some(({ url }) => request.url.startsWith(url)) ? waitForAbort(request) : forward(),
  );
  for (const options of [{}, { transport: silentProvider, confirmation: "require", fallback: "aggregators" }] as const) {
    for (const [key, expected] of Object.entries({ "by-owner": "owner", "late/key": "late" })) {
      const reader = await openTestClient(context, devnet, options);
      assert.equal(decodeValue((await reader.get(key)).value), expected);
    }
  }
});
