# A hidden rollback with no receipts uploaded. Nothing can convict, so the epoch is unverified.
duration: 6s
ledger: {block_interval: 200ms}
keys: {count: 500}
publishers: {count: 10, writes_per_second: 20}
readers: {count: 100, reads_per_second: 200, session_duration: 2s}
cheats:
  - {at: 2s, kind: hidden_rollback, target: revoked_key, without_receipts: true}
expect: {unverified: true}
