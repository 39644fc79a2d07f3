# The server commits to a private branch only in a block that a reorganization orphans.
duration: 6s
ledger: {block_interval: 200ms}
keys: {count: 500}
publishers: {count: 10, writes_per_second: 20}
readers: {count: 100, reads_per_second: 200, session_duration: 2s}
cheats:
  - {at: 2s, kind: losing_branch_commitment}
expect: {convicted: true, unverified: false}
