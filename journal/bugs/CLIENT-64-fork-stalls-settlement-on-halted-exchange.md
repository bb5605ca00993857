# CLIENT-64: On a halted exchange, a fork stalls `tx settle` and the wallet's transfers (open)

**Found by:** A model that tested the fix of CLIENT-60 on real processes.

**How it shows:** After a theft halted the exchange, a fork dropped a settlement's no-op. With one listed node, `tx settle` and its repetition timed out in 7 of 7 runs, and in 0 of 2 without the fork.
A new wallet transfer got sequence number 1 while the ledger expected 0, and timed out in 5 of 5. Another node worked. No verdict was wrong.

**Cause, from the code:** A halted node's forwarder gets no block, so it keeps the no-op at the stage `mempool` and never resubmits it.
`AdvancePendingSequences` counts it, so `offerNoOps` sends nothing. Any dropped wallet transfer presumably does the same.

**No fix yet:** It was found too late for a fix to be tested. Sending the same bytes again would not suffice, because `addEntry` returns the held entry.

**Left to try:** A halted node could resubmit or expire its entries on a timer.

**Test:** `client64_halted_settlement_stalls.py`, an expected failure.
