# CLIENT-64: On a halted exchange, a fork stalls `tx settle` and the wallet's transfers

**Found by:** A model that tested the fix of CLIENT-60 on real processes.

**How it shows:** After a theft halted the exchange, a fork dropped a settlement's no-op. With one listed node, `tx settle` and its repetition timed out in 7 of 7 runs, and in 0 of 2 without the fork.
A new wallet transfer got sequence number 1 while the ledger expected 0, and timed out in 5 of 5. Another node worked. No verdict was wrong.

**Cause, from the code:** A halted node's forwarder gets no block, so it keeps the no-op at the stage `mempool` and never resubmits it.
`AdvancePendingSequences` counts it, so `offerNoOps` sends nothing. Any dropped wallet transfer presumably does the same.

**Fix:** A halted node reports the ledger's pending sequence numbers unchanged. The client then offers the no-op again, and `ReplacesHeld` already makes the node forward it.

**Cost:** None.

**Test:** `TestHaltedNodeDoesNotCountATransactionThatTheLedgerDropped` fails without the fix. The script, `client64_halted_settlement_stalls.py` at 4ae1d09,
left 3 of 24 settlements unconfirmed before the fix, and none in two runs after it.
The stub ledger of `TestWalletComesFromTheTableOnlyWhileThatIsCurrent` now reports the transaction that it admitted, as a real one does. That test's assertions are unchanged.
