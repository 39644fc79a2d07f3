# Woodvale's traffic with 100 online victims at random times and no fork, for the time from cheat to conviction.
duration: 75s
validators: 31
transport: http
keys:
  count: 1000000
  zipf: 0.99
  value_bytes: [{size: 64, weight: 90}, {size: 1200, weight: 9}, {size: 4096, weight: 1}]
publishers: {count: 2000, writes_per_second: 4000, delete_fraction: 0.01, zipf: 0.8}
readers:
  count: 300000
  online_fraction: 0.36 # 108,000 sessions
  reads_per_second: 60000
  missing_key_fraction: 0.02
  session_duration: 30s
  abandon_fraction: 0.05
  attest: on_close
  clock_skew: 30s
cheats:
  - {at: 12s, kind: stale_read, target: revoked_key, victim: online, count: 20, every: 3s, jitter: 3s}
  - {at: 12s, kind: rollback, target: cold_key, victim: online, count: 20, every: 3s, jitter: 3s}
  - {at: 12s, kind: split_view, target: cold_key, victim: online, count: 20, every: 3s, jitter: 3s}
  - {at: 12s, kind: drop_write, target: revoked_key, victim: online, count: 20, every: 3s, jitter: 3s}
  - {at: 12s, kind: false_not_found, target: revoked_key, victim: online, count: 20, every: 3s, jitter: 3s}
expect: {convicted: true, unverified: false}
