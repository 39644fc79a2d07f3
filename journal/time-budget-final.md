# The final check at Woodvale's size

**The questions,** which one machine cannot answer because the clients alone need over 100 cores in a fault:

1. Does a whole history of 108,000 independent clients and a million keys pass every check, through power loss, a withholding and 100 cheats? None has been checked since the fourth release.
2. Where does the time go in that run?
