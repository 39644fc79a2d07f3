import { runDetached } from "../concurrency/scope.js";
import { Attestation, MAX_UPLOADED_RECEIPTS } from "../protocol/attestation.js";
import { encode } from "../protocol/codec.js";
import { type Endpoint, selectGroup } from "../protocol/configuration.js";
import { FETCH_OPTIONS } from "../routing/transport.js";
import type { Attester } from "./attester.js";
import type { Confirmer } from "./confirmer.js";
import type { Context } from "./context.js";
import { Report } from "./report.js";

/** The browser's quota for the bodies of a page's keepalive requests. */
const KEEPALIVE_QUOTA_BYTES = 64 << 10;
/** Keeps the attestations for a group of 10 within that quota. */
const MAX_KEEPALIVE_ATTESTATIONS = 3;

/**
 * Sends the newest attestations, and the receipts of unconfirmed views, in requests that outlive the page. Nothing here may
 * be asynchronous. The stored session is not changed; sealing it later gives the same bytes, which count once.
 */
function sendKeepaliveRequests({ state, network }: Context, confirmer: Confirmer): void {
  let remainingBytes = KEEPALIVE_QUOTA_BYTES;
  const sendToAll = (endpoints: Endpoint[], route: string, body: Uint8Array<ArrayBuffer>) => {
    for (const url of new Set(endpoints.map((endpoint) => network.nodes.getUrl(endpoint, route)))) {
      remainingBytes -= body.length;
      runDetached(fetch(url, { ...FETCH_OPTIONS, body, keepalive: true }));
    }
  };
  for (const { attestation } of state.sealLastWritten().slice(-MAX_KEEPALIVE_ATTESTATIONS).reverse()) {
    const body = encode(Attestation, attestation);
    // Nobody will see whether the provider relays the request, so it gets only views that the audit covers anyway.
    if (attestation.log === network.log.id && attestation.views.every((view) => confirmer.isConfirmed(view))) {
      sendToAll([network.nodes.getCurrentServer(network.provider)], "/v1/relay/attest", body);
    } else {
      sendToAll(
        network.listConfigurations(attestation.log).flatMap((configuration) => selectGroup(configuration, attestation.client)),
        "/v1/attest",
        body,
      );
    }
  }
  const cosigners = network.getCosigners();
  const { group } = cosigners;
  for (const { checkpoint, receipts } of confirmer.listViews().reverse()) {
    for (let count = Math.min(receipts.length, MAX_UPLOADED_RECEIPTS); count > 0; count--) {
      const body = new Report(cosigners, checkpoint, receipts.slice(-count)).encodeRequest(false, true);
      if (body.length * group.length > remainingBytes) continue;
      sendToAll(group, "/v1/report", body);
      break;
    }
  }
}

/** Attests whenever the page is hidden, which is the last event that a closing or discarded page reliably gets. */
export function watchPage(context: Context, confirmer: Confirmer, attester: Attester): void {
  const { signal } = context.network.scope;
  // Closing a visible page fires both events in one task or in two adjacent ones.
  let sentSignature: string | undefined;
  const attestNow = () => {
    const signature = context.state.sealLastWritten().at(-1)?.attestation.signature;
    if (signature !== sentSignature) sendKeepaliveRequests(context, confirmer);
    sentSignature = signature;
    setTimeout(() => {
      sentSignature = undefined;
      attester.attestInBackground();
    });
  };
  addEventListener("pagehide", attestNow, { signal });
  document.addEventListener("visibilitychange", () => document.hidden && attestNow(), { signal });
}
