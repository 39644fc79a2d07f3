# Woodvale's traffic while the server's leader is killed three times. See longest_gap_ms in the report.
duration: 3m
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
  - {at: 40s, kind: kill, role: server, duration: 10s, every: 50s}
expect: {convicted: false, unverified: false, completed_fraction: 0.999}
