# API-130: A node reported an old block interval until it restarted

**Found by:** A model that tested the clients' newest fixes.

**How it showed:** The ledger restarted with blocks of 1 s instead of 3 s. Two nodes outvoted the restarted one, and `cancel-after 60s` cancelled all orders after 21 s.

**Cause:** The node cached the ledger's settings without an expiry.

**Fix:** It reads them again every 3 s. The tester's script passes. Nodes of earlier releases still need a restart, and so does a Go `Trader` unless two nodes override the interval of its start.

**Cost:** One ledger request for each node every 3 s.

**Test:** `TestNetworkFollowsAChangedBlockInterval` fails without the fix.
