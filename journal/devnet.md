# Local clusters

**Decision.** A devnet's nodes are one process group that ends with its supervisor. Each cluster takes a block of ports below the ephemeral range, and every injected fault must confirm its effect.

The problem: `demo`, `simulate`, `devnet` and the tests each start 14 to 38 processes, several clusters run at
once, nodes are killed and paused on purpose, and the supervisor may itself be killed. Only the GOMAXPROCS
options were measured against each other; the other rejected options were rejected by reasoning and not built.

## No process outlives the supervisor

| Option | Result |
| --- | --- |
| `Pdeathsig` | Linux only, and it fires when the creating thread ends, so every start would need one locked goroutine |
| Each node exits when a pipe closes | A paused node reads nothing, and production nodes would carry test code |
| A shell that leads the nodes' process group, reads a pipe and then kills the group | Chosen: one mechanism for Linux and macOS |

The shell ignores SIGHUP, because the kernel sends that to an orphaned group with a stopped member.
`TestNoNodeOutlivesAKilledSupervisor` pauses a node and then sends SIGKILL to the supervisor. The remaining gap is
SIGKILL of the shell first and the supervisor second. The macOS code compiles but has not been run.

## Ports

The genesis file fixes the ports before any node starts, and a killed node needs its port back. Binding port 0 and
closing it fails on both counts: the number is in the ephemeral range, so any outgoing connection may take it.
A cluster therefore takes a random block of 340 ports below every ephemeral range, and the supervisor keeps the
block's first port bound as a lock. That leaves 17 blocks on one address, and a stopped cluster's block may be taken,
so on Linux each cluster also gets a random 127.x.y.z address.

## GOMAXPROCS

31 validators without traffic, 500 ms blocks, 5 s per run, alternating, on a shared 32-core machine at load 45:

| GOMAXPROCS of a validator | Cores used by all 31 | Resident memory | Cluster ready after |
| --- | --- | --- | --- |
| 32 | 1.00, 0.94, 0.90 | 1,186 to 1,197 MiB | 0.82 to 1.03 s |
| 2 (chosen) | 0.80, 0.78, 0.78 | 1,057 to 1,068 MiB | 0.89 to 1.04 s |

The gain, 17% of the CPU, is smaller than expected. Servers get a quarter of the cores and aggregators an eighth;
those shares are a guess, which `Options.MaxProcs` overrides.

## Faults confirm their effect

A fault that silently does nothing makes a test pass for no reason. A node's acknowledgment of a partition shows only
that it got the instruction, so nodes count the calls that they block, and a count of 0 is an error. A full disk is
`RLIMIT_FSIZE` 0, which needs no privileges, unlike a small file system. It would also fail the node's log file, so
logs go through a pipe. The error is EFBIG and not ENOSPC; a node that treated the two differently would go untested.

The control key can halt the audit, so a genesis file has to declare `devnet`, and that flag is part of the ledger ID.

## What the first runs found

- The first start took 2.7 s, of which the servers spent 2 s in a grace period, waiting for a route that the aggregators
  did not serve yet. With the route, 4 validators, 3 servers and 4 aggregators are ready in 1.1 to 1.3 s on 2 cores.
- A follower that restarted on an old disk stayed in recovery for 47 s, until the next write. The idle leader believed that
  it had every entry, and so sent only heartbeats. It needs an idle cluster and a restart so quick that no heartbeat
  fails; the leader now probes every replica that asks for recovery.
