# Woodvale Registry's traffic with uneven keys and publishers, and 12 s of revocations at three times the write rate.
# It needs about 24 cores.
duration: 45s
validators: 7
keys:
  count: 300000
  zipf: 1.15
  value_bytes: [{size: 64, weight: 90}, {size: 1200, weight: 9}, {size: 4096, weight: 1}]
publishers: {count: 2000, writes_per_second: 4000, delete_fraction: 0.01, zipf: 1.3}
readers:
  count: 300000
  online_fraction: 0.36
  reads_per_second: 60000
  missing_key_fraction: 0.02
  session_duration: 30s
  abandon_fraction: 0.05
  attest: on_close
  confirmation: require
bursts:
  - {at: 15s, duration: 12s, write_multiplier: 3, delete_fraction: 0.67}
expect: {convicted: false, unverified: false}
