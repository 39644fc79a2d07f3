# The trial of a migration downloaded the directory from every node

**Found by** an independent, model-run test with a large directory.

**Symptom.** Under 500 puts a second, `migrate` received 776 MB for 100 MB of values.

**Cause.** A key that is overwritten after the listing has a value that no node lists any more. The trial ignored such values, but only after it had asked each node for a page at each of them.

**Fix.** It ends with the first node that leaves only such values. The same run then received 1.3 times the size of the values instead of 7.8.

**Test.** `TestTrialAsksOneNodeForAValueThatIsOverwritten`.
