# The traffic of woodvale-phones-cheats.yaml with 100 online victims, each exposed on the losing branch of a 6-block fork.
# Cheats of one instant share a fork.
duration: 82s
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
  - {at: 8s, kind: withhold_confirmations, duration: 74s}
cheats:
  - {at: 18s, kind: stale_read, target: revoked_key, victim: online, count: 5, during_fork: true}
  - {at: 18s, kind: padded_branch, target: cold_key, victim: online, count: 5, during_fork: true}
  - {at: 18s, kind: split_view, target: cold_key, victim: online, count: 5, during_fork: true}
  - {at: 18s, kind: drop_write, target: revoked_key, victim: online, count: 5, during_fork: true}
  - {at: 18s, kind: false_not_found, target: revoked_key, victim: online, count: 5, during_fork: true}
  - {at: 34s, kind: stale_read, target: revoked_key, victim: online, count: 5, during_fork: true}
  - {at: 34s, kind: padded_branch, target: cold_key, victim: online, count: 5, during_fork: true}
  - {at: 34s, kind: split_view, target: cold_key, victim: online, count: 5, during_fork: true}
  - {at: 34s, kind: drop_write, target: revoked_key, victim: online, count: 5, during_fork: true}
  - {at: 34s, kind: false_not_found, target: revoked_key, victim: online, count: 5, during_fork: true}
  - {at: 50s, kind: stale_read, target: revoked_key, victim: online, count: 5, during_fork: true}
  - {at: 50s, kind: padded_branch, target: cold_key, victim: online, count: 5, during_fork: true}
  - {at: 50s, kind: split_view, target: cold_key, victim: online, count: 5, during_fork: true}
  - {at: 50s, kind: drop_write, target: revoked_key, victim: online, count: 5, during_fork: true}
  - {at: 50s, kind: false_not_found, target: revoked_key, victim: online, count: 5, during_fork: true}
  - {at: 66s, kind: stale_read, target: revoked_key, victim: online, count: 5, during_fork: true}
  - {at: 66s, kind: padded_branch, target: cold_key, victim: online, count: 5, during_fork: true}
  - {at: 66s, kind: split_view, target: cold_key, victim: online, count: 5, during_fork: true}
  - {at: 66s, kind: drop_write, target: revoked_key, victim: online, count: 5, during_fork: true}
  - {at: 66s, kind: false_not_found, target: revoked_key, victim: online, count: 5, during_fork: true}
expect: {convicted: true, unverified: false}
