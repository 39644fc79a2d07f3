// The confirmation of a write's value, on a real devnet.
import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { decode, encode } from "../src/protocol/codec.js";
import { ValueConfirmation } from "../src/protocol/confirmation.js";
import { catchUnknownOutcome, failRequest, interceptRequests, openTestClient } from "./clients.js";
import { Devnet } from "./devnet.js";

test(
  "a write with a value is confirmed only by a quorum's signatures for it, or once it is saved",
  { timeout: 120_000 },
  async (context) => {
    const devnet = await Devnet.start();
    context.after(() => devnet.stop());
    const provider = { servesProgress: false, delayMs: 0, editResponse: (genuine: Uint8Array) => genuine };
    const responses: Uint8Array[] = [];
    const transport = interceptRequests(async ({ url }, forward) => {
      if (!provider.servesProgress && /\/(progress|final)$/.test(url)) return failRequest();
      const response = await forward();
      if (!url.endsWith("/relay/values")) return response;
      decode(ValueConfirmation, response); // A refusal becomes a network error.
      responses.push(response);
      await setTimeout(provider.delayMs);
      return provider.editResponse(response);
    });
    const client = await openTestClient(context, devnet, { transport, confirmation: "require" });
    const first = await client.put("demo/key", "first");
    assert.deepEqual([first.state, first.confirmed], ["receipted", true]);
    provider.delayMs = 2500; // The client asks the next relay before this one answers.
    assert.equal((await client.put("demo/key", "late")).confirmed, true);
    provider.delayMs = 0;

    const repeatOneMember = (genuine: Uint8Array) => {
      const confirmation = decode(ValueConfirmation, genuine);
      const signatures = confirmation.signatures.flatMap(() => confirmation.signatures.slice(0, 1));
      return encode(ValueConfirmation, { ...confirmation, signatures });
    };
    const replayFirstResponse = () => responses[0] ?? assert.fail("no value confirmation was requested");
    for (const forge of [repeatOneMember, replayFirstResponse]) {
      provider.editResponse = forge;
      assert.equal((await client.put("demo/key", forge.name, { confirmation: "wait" })).confirmed, false);
    }
    const { write } = await catchUnknownOutcome(client.put("demo/key", "withheld", { signal: AbortSignal.timeout(3000) }));
    assert.equal(write.confirmed, false);
    assert.equal((await client.delete("demo/other")).confirmed, true);

    provider.servesProgress = true;
    const saved = await client.waitForWrite(write, "receipted");
    assert.deepEqual([saved.state, saved.confirmed], ["saved", true]);
  },
);
