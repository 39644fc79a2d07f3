# Following the deployment guide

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
