# `status` reported nothing after a bucket had lost values

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** Reads of the values failed, while every server was ready and `status` listed no problem.

**Cause.** A server stays ready without a value that no peer has either, so that a restore can run, and it reported that value nowhere.

**Fix.** `/v1/status` has `lost_value_count`, and the diagnosis the problem `values_lost`. Each periodic check examines those values again.

**Cost.** None. A corrupt object counts only once a read has found it.

**Test.** `TestLongRestoreRewritesValueThatTheBucketLost`.
