# The final check at Woodvale's size

**The questions,** which one machine cannot answer because the clients alone need over 100 cores in a fault:

1. Does a whole history of 108,000 independent clients and a million keys pass every check, through power loss, a withholding and 100 cheats? None has been checked since the fourth release.
2. Where does the time go in that run?
3. Does the history of a withholding with 100 cheats pass too, also through a 6-block fork, and does a second group of aggregators meet the deadline that one group misses?
