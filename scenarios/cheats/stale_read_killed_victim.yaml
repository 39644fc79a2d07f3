# The provider confirms nothing for anyone, and gives a revoked key to readers that are killed 5 s later, without an attestation.
duration: 10s
ledger: {block_interval: 200ms}
keys: {count: 500}
publishers: {count: 10, writes_per_second: 20}
readers: {count: 100, reads_per_second: 200, session_duration: 2s}
faults:
  - {at: 3s, kind: withhold_confirmations, duration: 7s}
cheats:
  - {at: 2s, delay: 2s, kind: stale_read, target: revoked_key, count: 5, victim: online, confirmation: require, kill_after: 5s}
expect: {convicted: true, unverified: false}
