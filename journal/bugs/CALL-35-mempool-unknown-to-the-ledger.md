# CALL-35: a gateway reported `mempool` for a transaction that the ledger had dropped

**Found by:** A model that tested the clients' fixes at 81149639. Another model found the cause.

**How it showed:** `tools/promisecheck/run-local standard` with `SEED=97550847` ended with one violation of `submission-stages`, at block 221.

**Cause:** The ledger had admitted a deposit, and block 221 held its sender's key rotation, so the ledger dropped it (L6). A node learns of such a loss only when it resubmits.
That is after 2 blocks in `standard`, or up to 48 s if the transaction has already waited long. Until then it reports `mempool`, also to a repeated submission.
A7 promises only that the ledger admitted the transaction, but the checker excused a loss only by a fork or a replica's failure.

**Reproduction:** Submit a transfer behind an unused sequence number, rotate the key, and submit it again after each block. 699c950e and the newer code both answer `mempool` at the rotation's block and `queued` afterwards.
Without the rotation, the ledger keeps the transfer.

**Fix:** With each block, the gateway checks every omitted transaction for what makes the ledger drop it: an expiry, a replaced authority, or transfers beyond the sender's balance. Such a one returns to `queued` before that block is reported, and is resubmitted at once.

**Cost:** One lookup in the account table for each omitted transaction and block.

**What remains:** The ledger announces no eviction from a full mempool. A node without the account table notices only an expiry.

**A failed attempt:** Resubmitting every omitted transaction after each block made 50 submissions of a waiting transaction instead of 6, at the ledger that is already full. The expected failure still showed `mempool` at the eviction's block,
because the answer follows the report. Only an announcement in the block's own message could precede it, which needs a new ledger protocol. A7 promises that the ledger has admitted the transaction, not that it still holds it.

**Tests:** `TestTransactionThatABlockInvalidatesLeavesStageMempool`, and `TestExpectedFailureEvictedTransactionLeavesStageMempool` for the rest. The promise check excuses a lost transaction only by a rotation above the report's block.
