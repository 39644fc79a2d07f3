# One validator's clock steps an hour forward for 2 s, and later all do for 15 s.
duration: 30s
ledger: {block_interval: 200ms}
keys: {count: 500}
publishers: {count: 10, writes_per_second: 20}
readers: {count: 100, reads_per_second: 200, session_duration: 2s}
faults:
  - {at: 2s, kind: clock_step, duration: 2s}
  - {at: 10s, kind: clock_step, count: 7, duration: 15s}
expect: {convicted: false, unverified: false}
