# `export` needed one node with every value

**Found by** an independent, model-run review of the data tools.

**Symptom.** If each node had lost a different value, `export` failed although every value existed.

**Cause.** A listing takes all its pages from one node, and a page that starts at a lost value is refused.

**Fix.** If no node gives a whole listing, a second pass takes such a record without its value, and the value from any node, verified by its hash. A mirror's first load does the same.

**Cost.** None while one node is complete. Otherwise the records before each node's first lost value are read twice. The values of the entries that are appended during the listing still come from one node.

**Test.** `TestListingCombinesNodesThatEachLackAValue`.
