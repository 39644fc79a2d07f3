# Woodvale Registry's traffic, with a fork in every epoch and one stale read near the end.
# It needs about 32 cores.
duration: 10m
validators: 7
transport: http
keys:
  count: 1000000
  zipf: 0.99
  value_bytes: [{size: 64, weight: 90}, {size: 1200, weight: 9}, {size: 4096, weight: 1}]
publishers: {count: 2000, writes_per_second: 4000, delete_fraction: 0.01, zipf: 0.8}
readers:
  count: 300000
  online_fraction: 0.36 # 108,000 sessions attest at each boundary
  reads_per_second: 60000
  missing_key_fraction: 0.02
  session_duration: 30s
  abandon_fraction: 0.05
  attest: epoch_boundary
  clock_skew: 30s
faults:
  - {at: 10s, kind: fork, depth: [3, 6], every: epoch}
cheats:
  - {at: 9m30s, kind: stale_read, target: revoked_key}
expect: {convicted: true, unverified: false}
