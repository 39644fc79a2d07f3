# The server refuses the deletion of one key, until an epoch is unverified for that reason.
duration: 6s
ledger: {block_interval: 200ms}
keys: {count: 500}
publishers: {count: 10, writes_per_second: 20}
readers: {count: 100, reads_per_second: 200, session_duration: 2s}
cheats:
  - {at: 2s, kind: censor_write}
expect: {convicted: false, unverified: true}
