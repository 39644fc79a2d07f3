# Ten times Woodvale's traffic from a million phones online, each on its own TLS connection.
# It needs separate machines: see "Separate machines" in docs/performance.md.
duration: 60s
validators: 7
servers: {voters: 5, replicas: 3, edges: 72}
aggregators: {groups: 2}
keys:
  count: 10000000
  zipf: 0.99
  value_bytes: [{size: 64, weight: 90}, {size: 1200, weight: 9}, {size: 4096, weight: 1}]
publishers: {count: 20000, writes_per_second: 40000, delete_fraction: 0.01, zipf: 0.8}
readers:
  count: 2800000
  online_fraction: 0.36
  reads_per_second: 600000
  missing_key_fraction: 0.02
  session_duration: 30s
  abandon_fraction: 0.05
  attest: on_close
  connections: independent
  clock_skew: 30s
expect: {convicted: false, unverified: false}
