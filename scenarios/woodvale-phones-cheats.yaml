# Woodvale's 108,000 phones, from which the provider withholds all confirmations, and 100 online victims at random times.
# The clients need about 70 cores. woodvale-cheats.yaml fits on 32.
duration: 70s
validators: 31
servers: {edges: 8}
keys:
  count: 1000000
  zipf: 0.99
  value_bytes: [{size: 64, weight: 90}, {size: 1200, weight: 9}, {size: 4096, weight: 1}]
publishers: {count: 2000, writes_per_second: 4000, delete_fraction: 0.01, zipf: 0.8}
readers:
  count: 300000
  online_fraction: 0.36
  reads_per_second: 60000
  missing_key_fraction: 0.02
  session_duration: 30s
  abandon_fraction: 0.05
  attest: on_close
  clock_skew: 30s
  connections: independent
  fails_closed: true
faults:
  - {at: 20s, kind: withhold_confirmations, duration: 50s}
cheats:
  - {at: 32s, kind: stale_read, target: revoked_key, victim: online, count: 20, every: 1500ms, jitter: 1500ms}
  - {at: 32s, kind: padded_branch, target: cold_key, victim: online, count: 20, every: 1500ms, jitter: 1500ms}
  - {at: 32s, kind: split_view, target: cold_key, victim: online, count: 20, every: 1500ms, jitter: 1500ms}
  - {at: 32s, kind: drop_write, target: revoked_key, victim: online, count: 20, every: 1500ms, jitter: 1500ms}
  - {at: 32s, kind: false_not_found, target: revoked_key, victim: online, count: 20, every: 1500ms, jitter: 1500ms}
expect: {convicted: true, unverified: false}
