# A short outage at a boundary delays a verdict by an epoch

**Found by** the project's own records, and reproduced by an independent, model-run test of clients' histories.

**How it showed.** Two aggregators were down for 11 s across a window, and an operation's verdict took 73 s.

**Cause.** A returning aggregator moved to the next epoch at once, although the old one could not close without it. The clients' retries then got the later epoch.

**Fix.** An aggregator stores the last height that it saw. After an absence during the clients' attestations, it keeps that window open for a third of an epoch, unless the others close the epoch.
It has signed nothing for that epoch, so this is an ordinary late bundle. The same outage then took 55.4 s, in one run.

**Failed attempt.** The height was first stored without any sync. The core's tests passed, but a killed process lost it, and the verdict still took 73 s.

**Incomplete at first.** An independent, model-run test of the fix kept two aggregators at their disk reserve for 8.1 s, and the verdict took 73.7 s. They refused attestations but missed no block.
That time now counts as an absence. While the epoch cannot close without it, a full node withholds its bundle until the next boundary at most.

**Cost.** One fsync every 2 blocks, outside the core's lock. After such an outage the epoch closes up to 20 blocks later than it did.

**Still open.** Epochs count blocks and forks lose slots. Two 6-block forks with a provider that delays a cheated epoch take 62.5 s. Starved aggregators still delay verdicts.
Shortening the deferral for a missing view by 6 blocks made that case pass. But an honest provider was then `unverified` if the aggregators caught up at block 94 instead of 100, also without a fork.
It was not kept: a false alarm is worse than 2.5 s of delay, and each further fork takes another 3 s whatever the deferral is.
[Unreachable ports](bug-unreachable-aggregator-ports.md) had the same effect.

**Tests.** `TestOutageAtABoundaryExtendsTheWindow`, `TestFullDisksAtABoundaryExtendTheWindow`, `TestViewInAnExtendedWindowPreventsConsistent`. `TestVerdictIsFinalWithinTwoEpochs` is the expected failure.
