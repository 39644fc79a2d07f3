# Ten times Woodvale's traffic on shared connections, with a fork in every epoch, a killed server and one stale read.
# It needs separate machines: see "Separate machines" in docs/performance.md.
duration: 150s
validators: 7
servers: {voters: 5, replicas: 3, edges: 16}
aggregators: {groups: 2}
transport: stream
keys:
  count: 10000000
  zipf: 0.99
  value_bytes: [{size: 64, weight: 90}, {size: 1200, weight: 9}, {size: 4096, weight: 1}]
publishers: {count: 20000, writes_per_second: 40000, delete_fraction: 0.01, zipf: 0.8}
readers:
  count: 3000000
  online_fraction: 0.36 # 1,080,000 sessions attest at each boundary
  reads_per_second: 600000
  missing_key_fraction: 0.02
  session_duration: 30s
  abandon_fraction: 0.05
  attest: epoch_boundary
  clock_skew: 30s
faults:
  - {at: 10s, kind: fork, depth: [3, 6], every: epoch}
  - {at: 95s, kind: kill, role: server, count: 1, duration: 5s}
cheats:
  - {at: 135s, kind: stale_read, target: revoked_key}
expect: {convicted: true, unverified: false}
