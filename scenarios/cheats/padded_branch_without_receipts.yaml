# A stale read on a padded branch, with no receipts uploaded, so that only the rollback probe can convict.
duration: 6s
ledger: {block_interval: 200ms}
keys: {count: 500}
publishers: {count: 10, writes_per_second: 20}
readers: {count: 100, reads_per_second: 200, session_duration: 2s}
cheats:
  - {at: 2s, kind: padded_branch, target: revoked_key, without_receipts: true}
expect: {convicted: true, unverified: false}
