# A migration kept a thief's writes, or deleted what they had replaced

**Found by** an expected-failure test, and two independent, model-run tests on real processes.

**Symptoms.**

1. The provider withheld an owner policy. The successor served the replaced key's later put as confirmed, and a publisher that the thief had registered could write.
2. Under a forged policy, the migration deleted each key that the thief had written, so a saved value or registration was lost.
3. Without a current mirror, the successor also had the puts behind a withheld revocation.

**Causes.** A last head did not say where its member had stopped for a policy. The migration replayed a forged policy as valid and cleaned up afterwards. And a listing is the latest replayed state, to which no rule about later entries was applied.

**Fixes.**

- A member signs in its last head the size at which the policy arrived. A member that has just started takes it once it has caught up, because its earlier disk may have cosigned more. The migration omits the replaced key's writes beyond the (2f + 1)th smallest size.
- It omits a forged policy, and the transition rule then refuses all that depends on it.
- If a listing beyond the saved head may have an omitted write, it loads the state at the saved head instead, and replays from there.
- Members stop cosigning as soon as the policy is final. The earlier 5 s confirmed the thief's writes, which a migration must then keep.
- They also stay suspended if the log is two policies behind. Whoever held the signed file of a second policy could end the suspension by posting it.

**Tests.** `exclusions_test.go` of package `migration`, `TestLastHeadStatesTheSizeFromWhichThePolicyWasWithheld` and `TestSecondWithheldPolicyDoesNotEndTheSuspension`. The choice of the listing has no test in this repository; the scripts that found it pass.

**Cost.** Each new policy stops confirmations until the leader has stored it, which it checks every 250 ms. Such a migration may list the directory twice, the second time without values.

**Left open.** If no node retains the entries after the saved head, the migration still takes the latest listing, and warns. A provider can also [store the policy late](late-changes-of-authority.md).
