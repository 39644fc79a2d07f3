# Freeing space within the reserve

## Problem

Up to 4 GiB of the commit log hold the only copy of current records. Deleting it needs a copy first, and the reserve is at most 1 GiB. That [crashed every aggregator](bug-early-pruning-fills-disks.md).

| Option | Assessment (calculated) |
| --- | --- |
| Skip a prune that does not fit | It never crashes, but a disk with more current than free bytes could never drop its replaced ones |
| Store one partition at a time, as the rotation does | Every file has records of every partition, so nothing is freed before the last |
| Store the records of the oldest file, and delete that file (chosen) | It needs one file's size at most, and a file is at most 1/16 of the reserve |

A disk with room still takes one step, because each small step adds a level of tables. A step skips a write that a saved one has replaced, so a file of dead values needs no space at all.

## Compactions

Small steps alone would only have moved the peak. Each table spanned all keys, so its compaction rewrote the whole level below. So did each flush, whose keys lie on both sides of the records.
Tables now end at 16 fixed boundaries, and the forced compaction divides its range by the free space. Any compaction fails and waits before it takes the last eighth of the reserve.
With four compactions at once, the reproduction still fell from 149 to 99 MiB free, just below its reserve. So a low disk runs one at a time.

The first version set those boundaries in all 254 keyspaces. Each start deletes the unused ones with one range, which would have become thousands of tables. It also paused in Pebble's error callback, which holds the mutex that commits need. Both were found by reading Pebble's source.

## Servers

| Option | Assessment |
| --- | --- |
| Refuse puts on a low disk | Other replicas admit them, and reads add ticks too |
| Prune before `retention` | It would break the documented history without the operator's choice |
| Leave the cluster, and run only pruning and the [stored log](bug-restarted-servers-keep-their-data.md) (chosen) | To its peers it is one failed server, which they already tolerate |

A replica that started normally on a nearly full disk would catch up, and fill it again before its first prune.

## A disk without any free space

A start writes a manifest and a new file of each log. Opening read-only would serve a migration, but free nothing. Ballast does both. It is allocated beyond the end of an empty file, so backups do not copy it.

At first the ballast was 32 MiB, and a step could take half of the free space. So pruning waited for the operator if the oldest file of 64 MiB had over 16 MiB of current values. The ballast is now 96 MiB and a step may take three quarters, which leaves 10 MiB for the start.
Releasing a file in parts, by punching holes, would need no more ballast. It was not built, because a start would have to tell a hole from corruption. The test is `TestLongPruneCopiesAFileOfCurrentValuesWithOnlyTheBallastFree`, at the real sizes.

## Not solved

Pruning waits for the operator if the other program takes the released ballast too. Validators have no reserve.

## Measured

`BenchmarkApply` with 300 unpaced batches of 2,000 writes, on 4 shared cores, alternately three times each: 126,000 to 146,000 writes a second before, and 140,000 to 150,000 after, with 19 to 22 µs of CPU for each write in both. The reproduction's free space now falls from 149 to 129 MiB.
