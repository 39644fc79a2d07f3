# A client submits false evidence of every kind against an honest server.
duration: 6s
ledger: {block_interval: 200ms}
keys: {count: 500}
publishers: {count: 10, writes_per_second: 20}
readers: {count: 100, reads_per_second: 200, session_duration: 2s}
cheats:
  - {at: 2s, kind: false_accusation, target: revoked_key}
expect: {convicted: false, unverified: false}
