# Following the deployment guide

**Decision.** The deployment guide is tested by following its text on separate machines with systemd. These runs and timings are of the first release; [independent-check.md](independent-check.md#upgrade-and-key-rotation) has the later upgrade and key rotation.

`docs/deployment.md` had been followed only on network namespaces of one machine, with a restart loop in place of systemd. That could not show whether
the unit file works, whether file ownership is right, or whether a step needs a file that only another party has.

## Set-up

Ten virtual machines with one core each, Debian 12 and systemd 252: the owner, `audit0` to `audit4` and `store0` to `store3`. The ledger parameters were
the defaults. The blocks of `hosts.yaml`, the unit file and the certificate setting were extracted from the guide's text, and its commands were run unchanged.
From the first verdict on, the owner's machine ran `tallyrod put` and `tallyrod get` of a new key in a loop, about 5 pairs a second, and compared the values.
That is a light load; `TestReplaceNodesUnderLoad` has a heavier one.

| Step | Result |
| --- | --- |
| 1 to 3: install, keys, `init` | Every party generated its own node keys. `init` generated none, and all 11 copies of `genesis.json` had one SHA-256 |
| 4: units | All 11 services started at the first attempt. Each auditor's two `/readyz` and that of `store0` returned 200 after 6 s |
| 5: write, read, audit | `saved`, then `hello`, 8 s after the first command. Epoch 0 was `consistent`; it was not yet final after 40 s, and was at the next look, after 63 s |
| Replace an aggregator, `audit0` by `audit4` | `--wait handover` returned after 70 s |
| Replace the leading server, `store0` by `store3` | The new node loaded a snapshot and was a voter within 2 s. `configure` took 6.5 s |
| Replace a stopped aggregator, and a stopped server by a new key under the same name | One `configure` for both; the handover took 55 s |
| A validator restarted without `data/` | Ready after 1 s |
| A certificate for browsers | `curl --cacert` accepted it, and the nodes' pinned connections continued |
| SIGKILL of a server | systemd restarted it; ready after 3 s |
| SIGKILL of systemd and all services on all nine machines, then a new start | Exactly the enabled units came back. The next write was `saved`, and the mirror continued |

All 4,304 pairs of the loop were right, and the slowest took 767 ms. The loop was stopped before the last row. Afterwards a reader with only `genesis.json`
and `client.yaml` exported all of its keys with the right values and verified an operation proof. All 31 epochs were `consistent`.

## Deviations

- **`signing.key` was not generated by `keygen` and copied.** No private key was allowed to leave its machine in this test, so the four servers derived one
  Ed25519 seed by X25519 key agreement and wrote it with `openssl`, mode 0600. `keygen --show` gave the same public key on the first three.
- The machines do not boot with systemd. It ran as PID 1 of new PID, mount and cgroup namespaces, with the distribution's other enabled units masked except
  journald. So the ordering after `network-online.target` and `time-sync.target` waited for nothing, and the last row is not a reboot: the page cache survived.
- The machines' hard limit of 20,000 open files stayed in force; `LimitNOFILE=262144` did not raise it.
- Names were in `/etc/hosts`, not in DNS, and NTP was not set up. The certificate was self-signed, not from a public authority.
- `store3` took `node.yaml` and `genesis.json` from the owner's `server-1/`, not from a server. The server procedure's steps 2 and 3 ran during the aggregator's handover.
- "Same key" was tried in place, on a validator, and not with a move to another machine. No read replica was added, and no backup was restored.

## What changed in the guide

No step failed. These were missing, and the commands that the guide now has are the ones that were run:

| Gap | Change |
| --- | --- |
| "Stop the old node" left its unit enabled, so it would have come back at the next boot | `systemctl disable --now`, and `shred` for the signing key |
| The server procedure showed only the command that posts `nodes.yaml`. A file left from an earlier change would post old nodes | It saves the list again first |
| A private key that `openssl` writes as root made the node exit with `permission denied` until its owner was changed | The `chown` is stated |
| `init --output-directory .` printed "to .. Copy" | The directory is quoted |

## The other pages, as a new user

From a fresh clone, pinned to 2 cores that other jobs also used, the commands of the README and of `docs/` were run with about 60 ordinary mistakes: missing and wrong
files, keys, flags and arguments. That covered the demo, every client, data and fault command, the gateway, the webhook, a migration, two `load` shards with `check`,
the smallest scenario, the Go and Node.js examples, an npm installation from git, the Prometheus configuration and the small benchmarks. `BenchmarkCluster` was stopped after six cases. Not run: the whole test suite, the full-load
scenarios, the comparison with etcd and immudb, and object storage.

| Finding | Change |
| --- | --- |
| A missing argument gave "accepts 1 arg(s), received 0" without naming it | A usage error shows the usage line |
| The README promised the demo in under a minute. It took 25 s, but 96 s with the first build | It says "after the build" |
| Two `load` shards of the smallest scenario completed 40% of their operations, on 2 cores shared with the devnet at a load average of 180. Every guarantee check passed | None. `simulate` completed all of that scenario on 2 cores at a load average near 100 |

## The manual's commands on the final code

The docs had 28,800 words besides the performance page, and were rewritten to about 17,700. At `6470612`, their command and code blocks were then extracted and run from a fresh clone with an
empty build cache, pinned to 2 cores of a machine whose other jobs had a higher priority. Host names became loopback addresses, SeaweedFS stood in for S3, and the nodes ran without systemd.

The demo took 24 s after a build of 117 s, and `go test ./...` took 5 min 50 s. Every block worked. `npm test` failed in one of four runs: in the test with one paused aggregator, the attestation
went to the ledger, so the other three had not answered within 5 s. A full-load run had started on the same cores within those seconds, which is the likely cause but was not confirmed.

`scenarios/long-history.yaml` passed every guarantee check on those cores but failed `completion`, with 98.3% of its operations, while full-load runs of a higher priority used the machine. It was not repeated.

## Earlier timings of the commands, the gateway and the SDKs

These ran against a devnet on the same AMD EPYC VM, on earlier builds. "Busy" means that other jobs kept the load average at 40 to 180.

| Command | Method | Result |
| --- | --- | --- |
| `import`; `export` of 1,000,000 keys | one run, 8 idle cores, until `saved` | JSON Lines 62 s; 20 s. Tree 85 s; 85 s |
| A new `mirror`; `migrate` with a current one | the same | 30 s; 33 s, and 15 s from the new nodes' start to the first read |
| `import`; `export` of 32 values of 16 MiB | one run, 32 busy cores | 18 s; 6 s |
| `publisher add --file --wait saved`, 10,000 | the same, 100 ms blocks | 8 s |
| `get`, 64 bytes; 16 MiB | median (range) of 7 whole processes, 8 busy cores | 71 ms (58 to 80); 227 ms (177 to 331) |
| `put`, 64 bytes; 16 MiB over a value of that size | the same; the second on 32 busy cores | 91 ms (59 to 108); 457 ms (414 to 621) |
| Gateway, 64 bytes, `wrk -t1 -c1 -d1 --latency` | three runs, 8 busy cores | median 8 to 10 ms, p99 20 to 25 ms |
| The same with `-t2 -c128 -d2` | the same | 3,550 to 4,900 requests/s, p99 53 to 133 ms |
| Gateway, 16 MiB, cached, one connection | the same | median 22 to 29 ms, p99 37 to 234 ms |
| `npm run benchmark`, Node.js 20: put; get | medians of three runs, 32 busy cores, plaintext | 64 bytes: 9 to 14; 6 to 13 ms. 16 MiB: 445 to 636; 79 to 129 ms |
| The same in Chromium 156 | the same | 64 bytes: 15 to 23; 10 to 17 ms. 16 MiB: 477 to 734; 118 to 197 ms |
| `go test ./internal/ledger/consensus -run AnyChange -v -bench .`: a record proof with 7 validators | `quorum`; `depth` | 904; 2,822 bytes. Verified in 233; 593 µs, or 10; 23 µs with cached signatures |

Until a new ledger's first commitment is final, about 8 s, each client command takes 1 s longer.
