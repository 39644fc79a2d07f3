// Package session is the pure core of a client: its views, the verification of responses,
// confirmation, the status of the log, the attestation schedule and the outbox of attestations.
//
// A driver passes events and the time to a [Core]. After each event it calls [Core.TakeEffects],
// performs the requests, and passes on their results. Times are durations since any fixed origin, and never negative.
// Signatures and proofs are checked by methods of [Call], [ConfirmationQuery], [ReportRequest] and
// [Delivery], which do not access the Core and so need no lock.
//
// # Reports
//
// A client sends its reports to one member, on one connection, and keeps to a member that serves them. Views that are due meanwhile wait,
// and linked ones then share a report. Clients of one Go Network share an answer in which every status is matched.
//
//   - Delivered: It is confirmed; 2f + 1 members have signed it; or f + 1 keep its receipts, and f + 1 have answered themselves or all were
//     asked. Until then: The client repeats it. Only a covered attestation, a later report that has its receipts, or the client's end stops
//     that.
//   - Decided: It is confirmed; f + 1 call it conflicting; f + 1 of 2f + 1 signers lack the view; f + 1 members have answered or are late;
//     or all were asked. Until then: Calls wait. Under require the client also goes on while the remaining members could complete a
//     confirmation.
//
// The next member is asked after a failure, or once the attempt is late: after 1.5 s, or 2.75 s under require, and 25 ms for each receipt.
// The first f members that get a view share that timeout and 0.75 s, from when the view is due, and an attempt that keeps a view waiting
// is late after one such share. A late answer still counts.
// Until then, a member that answers 429 or has too few of its peers' signatures for an unmatched view is asked
// again every 0.4 to 0.8 s, because another one would cost a handshake. After every member has failed, the delay between attempts is 0.25 s
// and doubles with each further round up to 4 s, less a random share of up to half, and each repeat also asks the provider for the
// confirmation. New reads under require pause while a report has had fewer than f + 1 signatures for 1 s, or an earlier call has waited
// that long and its steps have ended. A closing client, or a page that is hidden, sends its open reports to every member.
//
// A report first waits up to 0.75 s for the provider to relay the violation notices of 2f + 1 members, which replace it. That moves no
// deadline. After a failure, and until the provider confirms again, the notices are asked for only beside a repeat.
//
// Under require, once f + 1 members are late or have dropped the connection, each attempt waits 2 to 6 s and asks the provider first. An
// answer after over 1 s pauses new reads for 12 to 24 times the excess, at most 30 s. A paused read asks the provider every 4 s, and its
// confirmation ends the pause, unless it has ended the previous one. Dials are closed once no report is open.
//
// # Policies
//
// While a call under require waits after its steps, the client repeats step 1 after 0.5 s, 1 s and then every 2 s. Retries 2, 4, 8 and so
// on also repeat step 2 (2 not if the members lack the view), and none repeats step 3. Background resends make no such retries.
//
// Under every policy, calls use the confirmed routes and wait until the session is established: the steps have ended without an error for
// one of its calls. A write establishes it only for writes, because a response without a nonce may be old. A session ends with an explicit
// attestation, a restart, a successor log, an error of step 3, or an epoch in which no steps ended.
//
// # Attestation schedule
//
// With a view that stays unconfirmed, a rejected response or a restored session, the client attests at the epoch boundary, which is the
// median of 2f + 1 aggregators' answers, relayed or from /v1/epoch. It asks for that 1/16 of an epoch after the first such operation.
//
//   - It attests at a random time after the boundary, so that the relays take 100,000 clients within their timeout. That is within the
//     first half of the window if all its operations are confirmed or it knows the log to be invalid, and otherwise within the first
//     eighth.
//   - If it cannot learn the boundary, it attests after a quarter of an epoch, then at most once per epoch, and again at the first boundary
//     that it learns.
//   - It stores the epoch and wall-clock time of each such attestation for the next client. That time can postpone only an attestation
//     without a known boundary, by under an epoch.
//   - If no quorum acknowledges, it sends the same attestation again every quarter of an epoch.
//   - If lost slots delay a boundary by more than a third of an epoch, it attests twice for it, and from then on asks again before it
//     attests.
//   - If it has more than two views, it first waits up to 1/16 of an epoch for a /v1/proof that links them, and omits those that are
//     prefixes of the largest. A closing page cannot wait.
//
// # Relay
//
// [RelaySchedule] says when a request goes to the provider's relay, to a member's, and to each member. A client counts only the relayed
// acknowledgments in which every view is matched, unless f + 1 members keep its receipts from a report, and accepts no outlier from a
// relay. The steps for an unconfirmed view go on until its attestation is covered. Without a quorum it posts the attestation to three
// validators. One whose views are confirmed goes to one validator, counts as matched afterwards, and like a matched one is not posted after
// a busy relay. If f + 1 members have acknowledged every view as matched, an honest one holds the attestation and has those views in its
// log. The SDKs then post it only in Attest and Close, or when a TypeScript client opens or its page is hidden, and to one validator. A
// call that signs a new attestation posts no earlier one of this kind. Their schedule retries only the aggregators. The attestation is not
// covered meanwhile. Of a group's matched attestations, a client sends only the newest until that has a quorum. The others share its
// failure, and no longer count as matched if it ends with an unmatched view and at most f matches. Each attestation has a new key. The Go
// SDK derives its seed as H(S("attestation-key", secret seed, number of the first operation)).
package session
