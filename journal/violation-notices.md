# Violation notices

## Problem

Found by an independent, model-run test at Woodvale's size. Evidence ends the cosigning, so the next response of every session is unconfirmed, and each reported it on a new connection. Half of the 98 cheats after the first took over 30 s to convict.
A session also asked a second member after an answer with evidence, because its call had "waited" and one member alone could withhold a confirmation.

A session that is no victim needs to learn two things: that the log is over, and that its own view shows nothing new.

## Options

| Option | Result |
| --- | --- |
| Wait for the final conviction in the relayed status | It takes 6 s, and the sessions dial within 2 |
| The provider relays `/v1/report`, and the client accepts one member's `matched` with evidence | The prototype, which passed the small test. One faulty member can match a victim's view. And a provider can show real evidence to a single client, which then fails closed while no auditor knows |
| The same with 2f + 1 matches | It closes the first hole and not the second, and sends the evidence to every session |
| 2f + 1 members sign "I know of evidence, and my log has this view" | Chosen. An honest signer posts the evidence, and any quorum has an honest holder of each confirmed write, as for a delivered report |
| One signature on the member's head, with a proof from the provider | It would save the members a signature for each view, 8% of their CPU in the small test. Not built: an edge would need a proof for each view |

The query is the first attempt of a report, so the deadlines count from the same time. It may take 0.75 s, which is the margin that receipts already had. A victim whose provider holds it is convicted that much later.

## Results

At Woodvale's size, the aggregators got at most 600 dials a second after the first cheat, and every session had failed closed within 1 s. `time-budget.md` has the convictions.

## Wrong guesses

- A session whose query had failed once went to the members for good. With the four aggregators on half a core, one stall sent all 3,400 sessions there, and their dials kept the relay failing. Each repeat of a report now asks the provider too.
- A decoy could still delay a report: a view that fell due during another view's held query waited for that, until 2.1 s after its operation. A model-run review found it, and the schedule `notices` of the simulator has it.
- The member's route first took an unsigned head, so anyone could hold its slots with a view beyond the log.

Tests: `report_relay_test.go`, `TestSessionCallsNoAggregatorAfterAConviction`, `TestViolationNoticeNeedsEvidenceAndAMatchedView`, `report-pacing.test.ts`, and the simulator's mutants for notices.
