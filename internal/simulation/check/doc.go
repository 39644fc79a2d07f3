// Package check decides whether a history keeps the guarantees G1 to G9. It
// uses only what clients recorded, what validators reported, and the list of
// injected faults and cheats.
//
// # Checks
//
// Each check fails under these conditions:
//
//   - linearizability: The operations of the clients that are no cheat's victims are not linearizable, none succeeded, or a cheat that a
//     victim accepted left no violation in the history.
//   - G1: A receipted write is never settled, saved too early, dropped without a conviction, or missing from the read-back; or a write
//     is pending after the drain, without a conviction or a cheat that stops saving.
//   - G2: A consistent epoch covers a violation or follows a conviction, or an attested operation has no verdict or conviction after 2
//     epochs. Ledger outages and lost quorums extend that time. Without a violation, so do slots lost outside forks, and what the window
//     lacks of 8 s.
//   - G3: A conviction or an attested rejection has no cheat, or an unverified epoch has neither a cheat nor an outage that explains it.
//   - G4: Reports of one verdict differ, precede depth k or are missing, or the bundles lack acknowledged attestations.
//   - G5: An operation has no number, one of a finished session has no attestation, or a client attests more often than it needs to.
//   - G6: A verdict or conviction is in a block made during a ledger outage.
//   - G7: An epoch takes over 600 ledger writes by default or 64 hashes for each of those, or either cost doubles during the load.
//     Convictions and direct attestations add fixed allowances.
//   - G8: The confirmed operations are not linearizable, whatever the cheats.
//   - G9: A call that started after a final conviction is confirmed. The deterministic simulator checks the earlier start of G9, and
//     retirements.
package check
