import { runDetached, type Scope } from "../concurrency/scope.js";
import { Semaphore } from "../concurrency/semaphore.js";
import type { Context } from "./context.js";
import { DEFAULT_TIMEOUT_MS } from "./options.js";
import type { OutboxStore } from "./outbox-store.js";
import { addCall } from "./outbox/call.js";
import type { OutboxRequest } from "./outbox/request.js";
import { endRequest, type Sender, type WriteCall } from "./send.js";

/** A resend gets the upload time of its value at 16 KiB/s, besides the default timeout. */
const RESEND_TIMEOUT_MS_PER_BYTE = 0.06;
/** A repeated request gets multiples of this, because deciding an earlier write takes many round trips. */
const RESEND_ROUND_TRIPS = 16;
/** Leaves half of the client's concurrent requests to the application. */
const MAX_CONCURRENT_RESENDS = 8;
/** The pause after a failure of the store or the signer. */
const RETRY_DELAY_MS = 1000;

/** The link may be slower or shared. Only the time for bytes and round trips grows, so that a small write soon leaves a dead connection. */
function computeTimeout({ options, network }: Context, { core }: OutboxStore, request: OutboxRequest): number {
  const factor = 4 ** Math.min((request.busyQueues[0] ?? core.searchBackoff).retryDelayMs / core.minResendDelayMs, 2);
  return Math.round(
    DEFAULT_TIMEOUT_MS +
      factor * request.sentRecords.reduce((sum, { valueByteCount }) => sum + valueByteCount, 0) * RESEND_TIMEOUT_MS_PER_BYTE +
      (factor - 1) * RESEND_ROUND_TRIPS * network.nodes.roundTrip.estimateMs +
      // After a violation, an inspection waits until its read is saved.
      (options.continueAfterViolation ? network.epochMs : 0),
  );
}

/** Runs the background calls of the outbox's core until the scope of `context` ends. One at a time polls, until it has a request. */
export function resendWrites(context: Context, outbox: OutboxStore, sender: Sender, onError: (error: unknown) => void): Promise<unknown> {
  const { core } = outbox;
  const polls = new Semaphore(1);
  const waitForRequest = async (call: WriteCall): Promise<OutboxRequest> => {
    for (let wakeAt: number | undefined, request: OutboxRequest | undefined; ;) {
      await sender.waitForWakeup(call.scope, () => core.isBackgroundWoken, wakeAt);
      ({ request, wakeAt } = await sender.pollCall(call).catch(async (error: unknown) => {
        onError(error);
        await call.scope.sleep(RETRY_DELAY_MS);
        return { request: undefined, wakeAt: performance.now() };
      }));
      if (request) return request;
    }
  };
  const runCall = async (scope: Scope) => {
    const coreCall = addCall(core, { isBackground: true });
    const call: WriteCall = { scope, policy: "wait", isWrite: true, coreCall };
    const deleteCall = () => core.runningCalls.delete(coreCall);
    try {
      const request = await polls.run(() => waitForRequest(call), scope);
      await sender.performRequest(call, request, computeTimeout(context, outbox, request), onError);
      if (request.sendAnswer?.refusals[0]) onError(request.sendAnswer.refusals[0]);
      deleteCall();
    } catch (error) {
      onError(error);
      const endCall = () => {
        core.isBackgroundWoken = true; // The search of another key may be waiting for this request.
        endRequest(core, coreCall, error);
      };
      runDetached(outbox.commitEventually(endCall, deleteCall));
      scope.signal.throwIfAborted();
    }
  };
  const runCalls = async () => {
    for (;;) await runCall(context.scope);
  };
  return Promise.all(Array.from({ length: MAX_CONCURRENT_RESENDS }, runCalls));
}
