# A refused second openClient released the directory's lock

**Found by** an independent, model-run test of the TypeScript SDK.

**Symptom.** Another process then opened the directory, and the first one's later writes were lost.

**Cause.** LevelDB closes a second descriptor of its lock file when it refuses, which drops the process's POSIX lock.

**Fix.** The module refuses a real path that it has open, before LevelDB sees it. A worker thread or a second copy of the package has its own list.

**Tests.** "a refused second open keeps the directory locked".

## The fix was incomplete

**Found by** an independent, model-run test of the SDKs' fixes.

**Symptom.** A worker thread's refused `openClient` released the lock.

**Fix.** The store first opens an empty database, `guard/`. LevelDB's lock table covers all threads, so a second open is refused there and never touches the real lock file.
A process with two copies of the native `classic-level` module has two tables, and is not covered.

**Tests.** "a refused open by a worker thread keeps the directory locked".
