# The server gives a revoked key to a reader that stays online.
duration: 6s
ledger: {block_interval: 200ms}
keys: {count: 500}
publishers: {count: 10, writes_per_second: 20}
readers: {count: 100, reads_per_second: 200, session_duration: 2s}
cheats:
  - {at: 2s, kind: stale_read, target: revoked_key, victim: online}
expect: {convicted: true, unverified: false}
