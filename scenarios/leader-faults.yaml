# Each way in which a leader can fail while its process lives, and then a planned restart of every node in turn. It needs Linux.
duration: 60s
servers: {voters: 5, edges: 2}
keys: {count: 2000}
publishers: {count: 20, writes_per_second: 100}
readers: {count: 500, reads_per_second: 1000}
faults:
  - {at: 2s, kind: delay}
  - {at: 10s, kind: loss}
  - {at: 18s, kind: slow_disk}
  - {at: 26s, kind: outbound_cut, duration: 3s}
  - {at: 34s, kind: inbound_cut, duration: 3s}
  - {at: 42s, kind: planned_restart, role: server, count: 5}
  - {at: 42s, kind: planned_restart, role: edge, count: 2}
  - {at: 42s, kind: planned_restart, role: aggregator, count: 4}
  - {at: 42s, kind: planned_restart, role: validator, count: 7}
expect: {convicted: false, unverified: false, completed_fraction: 1}
