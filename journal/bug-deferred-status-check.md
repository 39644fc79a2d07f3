# One slow handshake hid a conviction or a retirement

**Found by** an independent, model-run test of the [rules for dials](auditor-dials.md). No release had the bug.

**Symptom.** Under `wait` or `background`, a new session's first call returned a value of a retired or convicted log, marked as unconfirmed. It needed a provider that relayed no status, and one member whose handshake took 2 s.
After such a handshake, `Close` also failed at once if the servers were down, although all members were healthy.

**Cause.** A session that took the members for overloaded ended every check of a valid status after the provider's turn. A view that f + 1 members have adopted is returned after any failed check. A delivery that could wait went to no member, whatever the provider's failure.

**Fix.** In both SDKs, only a check for which no response waits is deferred, and only the last of f + 1 members has a long turn. A delivery skips the members only while the provider is busy or silent. A slow dial does not count after another member's fast one.

**Tests.** `TestOneSlowMemberNeitherDefersNorHoldsAnUrgentCheck`, `TestRelayScheduleDefersEachFurtherDial`, `TestDialMonitorTellsAnOverloadFromAnOutageAndFromOneSlowMember` and `relayed-status.test.ts`.
