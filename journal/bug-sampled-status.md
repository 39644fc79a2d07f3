# One validator hid a retirement

**Found by** a review of the project's own records, and reproduced by an independent, model-run test.

**Symptom.** With one lagging and one faulty aggregator, and one validator that replayed an old status, some returning clients printed a revoked key from a retired log.

**Cause.** The Go SDK asked a single validator if f + 1 aggregators called the status normal, or if they were overloaded. The TypeScript SDK never did.

**Fix.** A sample now serves only views whose calls all have the policy `require`. Those fail whatever it shows, and it does not establish the session. Every other view needs more than a third of the validators.
A client that waits for a successor adds such checks to its samples, and [every client](bug-replaced-aggregators.md) makes one in each half epoch.

Removing the sample altogether was rejected: it keeps an outage of the aggregators from overloading the ledger under the default policy.

**Cost.** Under `wait` and `background`, each status query in such an outage goes to more than a third of the validators instead of one. That load was not measured.

**Test.** `TestNoUnconfirmedValueRestsOnOneValidator`.
