# `configure` refused the previous list as a correction

**Found by** an independent, model-run test of the aggregators' handover.

**Symptom.** New aggregators never started. `configure` refused the last working list if one of its aggregators was down, although a quorum ran.

**Cause.** Every new node must answer, and the command compared the list only with the unstarted one.

**Fix.** For a correction, the replaced aggregators do not count as new. A quorum of each group must still answer, and so must each server that the latest configuration lacks.

**Cost.** None.

**Tests.** `TestCorrectionMayListAReplacedAggregatorThatIsDown`.
