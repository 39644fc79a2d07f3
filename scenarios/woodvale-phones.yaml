# Woodvale Registry's traffic from 108,000 phones online, each on its own TLS connection, with default settings.
# Its clients alone need about 27 cores.
duration: 3m
validators: 7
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
expect: {convicted: false, unverified: false}
