# Convictions and recovery with 108,000 phones, after the second connection fixes

**The questions,** which one machine cannot answer because the clients alone need over 100 cores in a fault:

1. Does a victim's report pass the other sessions' handshakes in a withholding, or is it lost before the aggregator reads its first bytes?
2. How long do 108,000 sessions need to recover from a pause of the edges and from an outage of everything, once their refused dials are bounded?
