# The load's independent clients did not behave as phones

**Found by** reading the load generator against the SDK's defaults, and by the counters of the first runs in [time-budget-connections.md](time-budget-connections.md).

| Symptom | Cause | Fix |
| --- | --- | --- |
| After a cheat the clients reported for ever, and required no confirmation from the set-up of the first cheat on. A withholding before the cheats therefore ran under `wait` | Every client set `ContinueAfterViolation`, so that the traffic would go on | `readers.fails_closed` keeps the SDK's default and the policy. The two `woodvale-phones-cheats` scenarios set it |
| After an outage of over 5 s, up to 10 s of further calls started late, each with a new timeout | The pools allowed 5 s of calls in flight, and a call lasts up to 10 s | They allow the SDK's timeout |
| A session's end never told the SDK that it was closing | It called `Attest` and `Abandon` | It calls `Close` |
| Nothing in the output showed a starved generator | | A probe measures how long goroutines wait for a core, and a progress line says "the load generator is the limit" |

**Victims on a machine of their own made the old code pass.** After 10 s of withholding, it convicted 100 cheats within 8.6 s while 1.7 million other dials failed, and none of the victims' 229 handshakes took over 0.3 s.
A node's handshake queue serves source addresses in turn. The victims had one address for 100 sessions, and each load machine one for 5,400. The process that serves the cheats now runs on a load machine, at a higher priority, so that its victims wait as long as any session.
No run on separate machines has one address for each phone, so none reaches the rule that refuses new sources while 64 or more are queued.

**What did not help.** The hosts withheld up to 70% of some machines' CPU time. Starting 12 spare machines and keeping the fastest changed nothing: under a busy loop all but one lost under 10%, and under the load one that had lost nothing lost 70%.

**Memory.** No leak showed. With the committed heap settings a process of 2,700 sessions grew from 1.7 GB to at most 7.7, on the machines that fell behind. The later runs used a resident heap of 4.2 GB, which stayed flat after a conviction and through outages of the servers.

**Tests.** `TestClientsThatFailClosedRepeatNoOperationAfterACheat`, `TestIndependentClientsQueueNoCallBeforeItsTimeout`, `TestOnlyLongSchedulingDelaysCauseAWarning`.
