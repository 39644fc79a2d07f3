# The side-by-side workload: 94% reads. The driver's -rate scales both rates.
duration: 30s
tls: false
keys:
  count: 100000
  zipf: 0.99
  value_bytes: [{size: 256, weight: 1}]
publishers: {count: 200, writes_per_second: 3840, zipf: 0.8}
readers:
  count: 20000
  online_fraction: 0.5
  reads_per_second: 60160
  session_duration: 30s
