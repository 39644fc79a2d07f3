# Each unconfirmed read uploaded the earlier receipts again

**Found by** a model-run reading of both SDKs, during the study of [a withheld log](bug-withheld-log-overload.md).

**Symptom.** While the aggregators lacked a client's views, each of its view queries carried up to 64 receipts that they already had.

**Cause.** A view inherits the receipts of the ended views that it extends, and a query offered all receipts of its view.

**Fix.** A query omits the receipts that f + 1 members of the queried configuration have accepted, or whose view they have matched. One of those members is honest and keeps the receipt until its log decides it.
A later configuration gets the receipts again, and so does a query after a failed upload, also one that a violation has ended. The attestation still uploads every receipt that is kept.

**Cost.** Aggregators do not sync receipts. If every honest holder crashes before it has stored or gossiped one, that receipt now returns with the attestation instead of the next read.

**Tests.** `TestReceiptIsOfferedUntilTheAggregatorsInForceHaveIt`, and "a later view query omits the receipts that f + 1 aggregators have" in `confirmation.test.ts`.
`TestOfferedReceiptsAreBounded` observed the bound through the repeated upload, and now observes it in the attestation.
