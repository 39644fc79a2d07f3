# The provider sends every client to the aggregators just before it cheats.
duration: 8s
ledger: {block_interval: 200ms}
servers: {edges: 1}
keys: {count: 500}
publishers: {count: 10, writes_per_second: 20}
readers: {count: 100, reads_per_second: 200, session_duration: 2s, connections: independent}
faults:
  - {at: 2s, kind: withhold_confirmations, duration: 5s}
cheats:
  - {at: 4s, kind: stale_read, target: revoked_key, victim: online}
  - {at: 4s, kind: padded_branch, target: revoked_key, victim: online}
expect: {convicted: true, unverified: false}
