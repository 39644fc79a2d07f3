import type { WriteReceipt, WriteState } from "../results.js";
import type { Outbox } from "./outbox.js";
import { awaitsConfirmation, computeCost, type OwnWrite } from "./record.js";
import { saveFields } from "./savepoint.js";
import { hasWritesToRebind } from "./successor.js";
import { recordAnswer } from "./response.js";
import { releaseWrite, setState } from "./table.js";

/** Records that the receipt of `own` is confirmed. */
export function confirmWrite(outbox: Outbox, own: OwnWrite): void {
  if (!awaitsConfirmation(own)) return;
  own.isConfirmed = true;
  outbox.dirtyWrites.add(own);
}

/** Takes the confirmations that have arrived after their calls returned. */
export function recordConfirmations(outbox: Outbox, isConfirmed: (own: OwnWrite) => boolean): void {
  for (const own of outbox.unconfirmedWrites) {
    if (isConfirmed(own)) confirmWrite(outbox, own);
    if (!awaitsConfirmation(own)) outbox.unconfirmedWrites.delete(own);
  }
}

/** Reports whether the first `size` entries of the current log show a write. A `receipt` of another log is of a write that the log started with. */
export function isCovered(outbox: Outbox, receipt: WriteReceipt, size: number): boolean {
  return receipt.index < size || (size > 0 && receipt.log !== outbox.logId);
}

/** Takes the final state of the current log's audit. `getState` returns the state that its saved head proves for a receipt. */
export function recordProgress(
  outbox: Outbox,
  savedSize: number,
  consistentSize: number,
  getState: (receipt: WriteReceipt, own: OwnWrite) => WriteState,
): void {
  saveFields(outbox, outbox.listedWrites);
  for (const own of outbox.listedWrites) {
    const { write, receipt } = own;
    if (own.state !== "receipted" || !receipt) continue;
    const state = getState(receipt, own);
    if (state !== "receipted") setState(outbox, own, state);
    else if (own.isConfirmed && receipt.log !== outbox.logId && savedSize > 0) setState(outbox, own, "saved");
    if (state === "saved" && outbox.queues.has(write.key)) recordAnswer(outbox, [{ write, receipt }], true);
  }
  recordConfirmations(outbox, () => false);
  removeSaved(outbox, (receipt) => isCovered(outbox, receipt, consistentSize), outbox.archivesAll);
}

/** Removes the saved writes whose receipt `isRemovable`. It archives the detached ones, or all with `archivesAll`. */
export function removeSaved(outbox: Outbox, isRemovable: (receipt: WriteReceipt) => boolean, archivesAll: boolean): void {
  outbox.listedWrites = outbox.listedWrites.filter((own) => {
    if (own.state !== "saved" || !own.receipt || !isRemovable(own.receipt)) return true;
    outbox.byteCount -= computeCost(own);
    releaseWrite(outbox, own, archivesAll || !!own.isDetached || hasWritesToRebind(outbox, own.write.key));
    return false;
  });
}
