# A provider's false claim of pruning ended a deletion

**Found by** an independent, model-run test of the core, in both SDKs.

**Symptom.** Another client had written a key twice. The servers refused its deletion with 413, and answered the query for the holder of its version with 410. While the aggregators were over 2 s late, the call ended `superseded`, and the deletion was never forced.

**Cause.** The query asks all servers and aggregators, and gives up 2 s after most have refused. Its error was then the most frequent refusal, which the inspection took for proof. Five servers are a majority beside four aggregators, and so are three with one faulty aggregator.

**Fix.** An entry is missing only if 2f + 1 aggregators of group 0 say so. Otherwise the inspection fails and is repeated, and the deletion is forced meanwhile. The f + 1 that `history` requires would admit a faulty member and one from which the provider withholds the entry. A quorum includes an honest member that has confirmed the inspection's head.

**Cost.** A write whose entry really is pruned stays pending while over f aggregators are down, or answer over 2 s after the others. The TypeScript bundle grew by 75 bytes.

**Tests.** `TestEntryIsMissingOnlyIfAQuorumOfAggregatorsLacksIt` and `history.test.ts`.

## Two related cases that stay open

In both, another client has written the key before the call, and the deleting client's cached version is older. The caller gets an unknown outcome, and a repetition succeeds.

| Case | Option | Why not |
| --- | --- | --- |
| A TypeScript call's signal aborts within 3 s, and the provider is silent. The call never learns the record, so it must not force over it afterwards | Force every call with a signal after 1 s, as Go does for a deadline of 2 s | A signal shows no deadline, and bursts use signals for long ones. They would force in each short stall, which [amplifies it](bug-forcing-amplified-a-stall.md) |
| | Force after the call over any record | It could remove a write that followed the call |
| Both retention settings are below the 10 minutes for which a cached version lets a write go without a read. The holder of its version is pruned, so it ends `superseded` | Read again after 5 s, as in entry format 1 | Most writes would take two round trips, for a retention that is 7 days by default. No client knows the nodes' settings |
