# API-23: A halted node refused its reserves after a fork

**Found by:** A model that tested the fixes of the API and the clients.

**How it showed:** After a theft and a fork of depth 1, `/v1/reserves` answered 503 on every node, for good.

**Cause:** The node waited to reach the ledger's branch, which a halted node never does.

**Fix:** It takes custody's balance at its final height from the ledger, and adds the transfers of its own two later blocks.

**Cost:** The node keeps those two blocks. With a replica of an earlier release, the refusal remains.

**Tests:** `TestHaltedNodeReportsTheReservesOfAHeadThatAForkHasReplaced`, which fails without the fix.
