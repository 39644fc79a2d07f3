# Deleting many keys

One `delete` for each key managed 10 keys a second.

| Option | Assessment |
| --- | --- |
| The importer, with a source of tombstones | Not built. Its clients have no store, so a pending put in the state directory could be sent after the deletion |
| 32 concurrent batches on the state directory's client | Chosen. It keeps the outbox's order of writes |

On an idle 32-core machine with a default devnet, 100,000 keys were `saved` after 21.5, 21.0 and 20.5 s, against a target of 20. The command used 22 to 23 s of CPU.
After a SIGKILL at 3 s, the rerun skipped 23,680 keys and took 18.0 s. It printed two lines for each write that was pending, so it now counts them if there are over 10.

A profile showed 3.7 s, under the client's mutex, in narrowing each receipt's proof, which hashed the whole batch again. With the nodes cached that is 0.3 s. On 8 cores of a busy machine, which also ran the devnet, the command took 24.0 s before, and 21.5 and 18.5 s after.
In the last run all deletions were receipted after 11.2 s, and the rest was the wait for a final commitment. 96 concurrent batches gained nothing: 13.4 s and 21.5 s. What remains is 5.3 s of commits, 4.7 s of verifying the records that it reads first, and 3.0 s of garbage collection.
