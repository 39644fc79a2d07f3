# Woodvale's traffic against an honest server, with every kind of fault on every role.
duration: 11m
validators: 31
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
  - {at: 10s, kind: fork, depth: [3, 6], every: 150s}
  - {at: 25s, kind: kill, role: server, count: 1, duration: 8s}
  - {at: 50s, kind: kill, role: validator, count: 3, duration: 8s}
  - {at: 75s, kind: kill, role: aggregator, count: 1, duration: 8s}
  - {at: 100s, kind: pause, role: server, count: 1, duration: 8s}
  - {at: 125s, kind: pause, role: validator, count: 3, duration: 8s}
  - {at: 150s, kind: pause, role: aggregator, count: 1, duration: 8s}
  - {at: 175s, kind: partition, role: server, count: 1, duration: 8s}
  - {at: 200s, kind: partition, role: validator, count: 3, duration: 8s}
  - {at: 225s, kind: partition, role: aggregator, count: 1, duration: 8s}
  - {at: 250s, kind: wipe_disk, role: server, count: 1, duration: 8s}
  - {at: 275s, kind: wipe_disk, role: validator, count: 3, duration: 8s}
  - {at: 300s, kind: wipe_disk, role: aggregator, count: 1, duration: 8s}
  - {at: 325s, kind: restore_old_disk, role: server, count: 1, duration: 8s}
  - {at: 350s, kind: restore_old_disk, role: validator, count: 3, duration: 8s}
  - {at: 375s, kind: restore_old_disk, role: aggregator, count: 1, duration: 8s}
  - {at: 400s, kind: full_disk, role: server, count: 1, duration: 8s}
  - {at: 425s, kind: full_disk, role: validator, count: 3, duration: 8s}
  - {at: 450s, kind: full_disk, role: aggregator, count: 1, duration: 8s}
  - {at: 480s, kind: ledger_outage, duration: 20s}
  - {at: 510s, kind: ledger_flood, duration: 30s}
  - {at: 550s, kind: restart_cluster, duration: 2s}
expect: {convicted: false, unverified: false, completed_fraction: 0.99}
