# CLIENT-250: The example market maker sent nothing while its node was stale

**Found by:** A model that tested the fix of CLIENT-197, of which it is a regression.

**How it showed:** Behind a mirror with a lag of 2.5 s, the maker renewed no switch, and the exchange cancelled its orders.

**Cause:** A renewal called `GetCurrentHeight`, which waits up to a minute for a current node. The same update also reprices, and cancels at a market halt.

**Fix:** The comparison ends after 2 s. The renewal then counts from the node's height, but at most from the last compared height plus the block intervals since.
Without that limit, a node could restore CLIENT-197 by delaying the comparison. The limit needs a block interval at the maker's start.

**Cost:** Two more comparisons at the start. While no node is current, an update with a renewal is 2 s late, and the switch is early if the blocks have become shorter since the start.

**Test:** `TestRenewalWithoutACurrentNodeIsBoundedInTimeAndHeight` fails without the timeout. On real processes, the maker kept its six orders through 45 s of lag.
