# Woodvale Registry's traffic on a release day: short sessions, three times the reads on 3 keys, a fork and a killed aggregator.
# It needs about 32 cores.
duration: 50s
validators: 7
keys:
  count: 300000
  zipf: 0.99
  value_bytes: [{size: 64, weight: 90}, {size: 1200, weight: 9}, {size: 4096, weight: 1}]
publishers: {count: 2000, writes_per_second: 4000, delete_fraction: 0.01, zipf: 0.8}
readers:
  count: 300000
  online_fraction: 0.36
  reads_per_second: 60000
  missing_key_fraction: 0.02
  session_duration: 8s
  abandon_fraction: 0.05
  attest: on_close
  confirmation: require
bursts:
  - {at: 15s, duration: 20s, read_multiplier: 3, hot_keys: 3, hot_fraction: 0.67}
faults:
  - {at: 18s, kind: fork, depth: 6}
  - {at: 22s, kind: kill, role: aggregator, count: 1, duration: 10s}
expect: {convicted: false, unverified: false}
