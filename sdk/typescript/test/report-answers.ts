import { decode, encode } from "../src/protocol/codec.js";
import { type ReportAcknowledgment, ReportAnswer } from "../src/protocol/confirmation.js";

/** Returns an answer in which each of `members` has `status` and a signature of zeros. */
export function encodeUnsignedAnswer(status: ReportAcknowledgment["status"], ...members: number[]): Uint8Array {
  const acknowledgment = { status, keepsReceipts: true, signature: "00".repeat(64), confirmation: undefined };
  return encode(ReportAnswer, { acknowledgments: members.map((member) => ({ ...acknowledgment, member })), evidence: undefined });
}

/** Returns the answer without its cosignatures. */
export function removeConfirmations(encoded: Uint8Array): Uint8Array {
  const answer = decode(ReportAnswer, encoded);
  for (const acknowledgment of answer.acknowledgments) acknowledgment.confirmation = undefined;
  return encode(ReportAnswer, answer);
}
