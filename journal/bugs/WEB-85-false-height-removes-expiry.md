# WEB-85: one node's false height removed a transaction's expiry

**Found by:** A model that tested the clients.

**How it showed:** The first of three nodes added 1,000,000 to the height of a ledger account. The transaction was valid for 1,000,198 blocks instead of 200 (C10).

**Cause:** The expiry counted from that one answer.

**Fix:** A height that is over 50 blocks above the last confirmed one is compared with the first three nodes' heads, and two current ones override it. The script now gives 199 blocks.

**Cost:** Three status reads before the first signature and then once in 50 blocks. A silent node among the three delays that signature by 0.5 s.

**Limit:** One node can still add up to 70 blocks. With fewer than three nodes listed, or for a minute after a check that no two nodes decided, its height is believed: a cancel must not wait for other nodes.

**Test:** "with the heads ..., expiries count from block ..." in `false-height.test.ts`, which fails without the fix. The two tests "WEB-85: if ..." there are expected failures for the limit.
