# Where the time goes with 108,000 phones, while the connection loop is removed

**The questions,** which one machine cannot answer because the clients alone need over 100 cores in a fault:

1. Which of the SDK's paths dial which role after a pause, an outage and a withholding, when the load generator is not the limit?
2. Does each change of the handshake queue, the reports and the failover shorten convictions and recovery at Woodvale's size, and are the answers right?
3. Once 108,000 clients pass with faults, what is the first limit at 252,000?

[time-budget.md](time-budget.md) has the runs before these changes.
