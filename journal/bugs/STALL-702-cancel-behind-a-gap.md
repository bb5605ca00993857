# STALL-702: a cancel behind a gap kept an earlier cancel out

**Found by:** A model that tested the fix of [EVM-3](EVM-3-unpaid-gas.md), which caused it.

**How it showed:** On geth, an account without available funds had a cancel behind a gap, and the gateway's free allowance was used. Its cancel of the same order with the lane's next sequence number got `insufficient_funds`, and took 20 s instead of 2 s.

**Cause:** Each order allows one unpaid cancel in each lane, and the one that could not execute held it.

**Fix:** One more is allowed if it has a lower sequence number. Allowing every lower one would let descending numbers buy any count.

**Cost:** An order can excuse two unpaid cancels in a lane. A third, with a still lower number, waits until one of them has expired.

**Test:** `TestCancelBehindAGapKeepsNoEarlierCancelOut`.
