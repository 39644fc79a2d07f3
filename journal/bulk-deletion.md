# Deleting many keys

One `delete` for each key managed 10 keys a second.

| Option | Assessment |
| --- | --- |
| The importer, with a source of tombstones | Not built. Its clients have no store, so a pending put in the state directory could be sent after the deletion |
| 32 concurrent batches on the state directory's client | Chosen. It keeps the outbox's order of writes |

On an idle 32-core machine with a default devnet, 100,000 keys were `saved` after 21.5, 21.0 and 20.5 s, against a target of 20. The command used 22 to 23 s of CPU, and is not profiled.
After a SIGKILL at 3 s, the rerun skipped 23,680 keys and took 18.0 s. It printed two lines for each write that was pending, which is too many.
