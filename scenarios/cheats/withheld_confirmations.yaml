# The provider sends every client to the aggregators just before it cheats. One victim's network drops UDP.
duration: 8s
ledger: {block_interval: 200ms}
servers: {edges: 1}
keys: {count: 500}
publishers: {count: 10, writes_per_second: 20}
readers: {count: 100, reads_per_second: 200, session_duration: 2s, connections: independent, https_only_fraction: 0.1}
faults:
  - {at: 2s, kind: withhold_confirmations, duration: 5s}
cheats:
  - {at: 4s, kind: stale_read, target: revoked_key, victim: online}
  - {at: 4s, kind: padded_branch, target: revoked_key, victim: online, drop_datagrams: true}
expect: {convicted: true, unverified: false}
