# KNOWN-9: An overstated sequence number stalled a Trader

**Found by:** A model's earlier review, recorded in the journal.

**How it showed:** A node added 5,000.

**Cause:** Each stall filled 256 numbers, and stalls became ever rarer.

**Fix:** One stall fills the whole gap, at the node's rate limit. A gap beyond the ledger's window, or since WEB-35's fix beyond 4,096 ([LAST-722](LAST-722-long-gap-ends-a-cancel.md)), ends its calls as unconfirmed, and the number is read from another node.

**Cost:** None with honest nodes.

**Tests:** `TestLongGapIsFilledAtTheFirstStall`, `TestGapThatCannotBeFilledEndsOneCall`.
