# Clients with connections of their own behind edges, one of which is killed, and one online victim.
duration: 15s
ledger: {block_interval: 200ms}
servers: {edges: 3}
keys: {count: 500}
publishers: {count: 10, writes_per_second: 20}
readers:
  count: 300
  online_fraction: 0.33
  reads_per_second: 60
  session_duration: 5s
  abandon_fraction: 0.1
  connections: independent
  round_trip: [20ms, 300ms]
faults:
  - {at: 4s, kind: kill, role: edge, duration: 4s}
cheats:
  - {at: 14s, kind: stale_read, target: revoked_key, victim: online}
expect: {convicted: true, unverified: false}
