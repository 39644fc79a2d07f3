# The duration of CI

**Problem.** CI took 32.7 minutes on 32 cores, against a limit of 30, and skipped `TestRestoreAfterRotation` and all but two procedures of `TestRestoreAfterProcedure`.

That run's step times were not kept. So each test of `cmd/tallyrod` was timed alone, on 8 cores that other work also used. The durations are upper bounds.

| Tests | Count | Sum of durations | CPU time | Of the durations, in tests that are not parallel |
| --- | --- | --- | --- | --- |
| `TestLong…` | 61 | 1,876 s | 1,847 s | 140 s |
| The others | 116 | 1,705 s | 1,601 s | 195 s |

A test uses about one core. Under the race detector, four of them took 0.9 to 2.4 times as long, with 1.3 to 2.2 cores. The second phase ran four of each kind at once, so it used under half of the machine.

| Change | Calculated gain |
| --- | --- |
| 7 process tests at once instead of 4, in both jobs | 4 minutes |
| The two scenario tests run under the race detector beside the last phase. They are not parallel, so all other tests of the package waited for them | 3 minutes |
| The simulator's job, which has `nice` and no deadlines, may continue through the second phase | The time by which its last mutants outlasted the first phase, which is unknown |
| A job with every restore procedure, in the second phase | No cost: it takes about 4 minutes, and that phase about 8 |

No test was dropped, and no test's limit changed. `.ci/run` now ends with each job's start and end.

**Rejected.** A shared phase for the process tests and the other CPU-bound jobs: the nodes once could not carry their load there. One process test per core: several [fail with under a free core each](bug-tests-on-starved-cores-and-slow-disks.md).

## The first run

With 7 process tests at once under the race detector, beside the long tests and the restores, two failed for lack of CPU: a flood filled no block, and a load was late. Other tests ran on the machine for part of that time.
The race job has 4 again, and the restores follow the Go tests of the first phase. The TypeScript tests, which ended that phase, may now outlast it.

In the second run, the host took much of the CPU, and five tests of the first phase failed once: three by timeouts, one by a paused read, and `TestWriteWithAWithheldValueIsNotSaved` because its verdict never came, which is not traced.
The race detector's tests now follow the other Go tests. That misses the aim of 30 minutes by an estimated 5 to 10.

## Sequences instead of phases

That arrangement took 42 minutes. Its parts were timed on a machine with a load average of 100 to 500, so the CPU times are measured and the gains are calculated.

| Waste | Change |
| --- | --- |
| The race detector sleeps for 1 s before each successful exit, and so after every command of a process test | `atexit_sleep_ms=0` |
| Each of five phases ended with a few tests on an idle machine | Four sequences of jobs run side by side, on about 22 cores together. Only the tests with deadlines, and the load under the race detector, have phases of their own |
| The first phase started every package and every compilation at once, which starved its tests | Everything is compiled first. The three packages with clusters run one at a time, and the others three at a time |
| Ten packages read no clock, but took 3 minutes of CPU time, and several times that under the race detector, in the way of the others | They run with the simulator and the linters under `SCHED_IDLE`, from which a waking thread takes the core at once |
| 14 tests with a bucket, and the restore with one, used `t.Setenv`, so each ran alone. Three of them took 60 of the 90 s of `internal/aggregator` | The credentials stay set for the process, and the tests are parallel |
| The process tests ran as a short and a long job, and two restores in both that job and their own | One job, with 7 tests at once |

The estimate was 25 minutes, and the first run took 21: 1.4 for the builds, 15.4 for the sequences, which the simulator ended, 3.5 for the deadlines and 0.7 for the load. The simulator's 178 mutants and 560 seeds need about 9,000 s of CPU time, at 0.7 s a seed.
No test was dropped, and no test's limit changed. `.ci/run` ends with each job's start, end and CPU time.

**Rejected.** Temporary directories in memory: no test would then meet a real sync. More mock providers at once: their floods share the process with the other cases.
