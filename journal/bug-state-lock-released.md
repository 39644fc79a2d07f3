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

## Two copies of the native module, and a backup by the same process

**Found by** the project's own list of known issues, and by reading.

**Symptom.** A second copy of `classic-level` opened the directory beside the first. Copying the directory from the process that had it open let another process in.

**Cause.** A POSIX record lock belongs to the process. It excludes nothing within it, and ends when any descriptor of the file is closed.

**Fix.** The store first takes a lock that belongs to one descriptor: an abstract socket named after the directory's inode on Linux, and `O_EXLOCK` on macOS, which is untested. LevelDB's lock remains for earlier releases and other containers.

**Rejected on paper.** A lock file outlives a crash or a terminated worker. A socket in the directory makes `fs.cp` fail. A global variable does not cover worker threads.

**Cost.** Another local user can bind the name first, and so keep the client from opening. After a backup by the same process, a process in another network namespace is not excluded.

**Tests.** "a second copy of classic-level in the process cannot open the directory or release its lock", and "a backup by the same process keeps the directory locked".
