# API-62: A transaction with over 100 deposits waits for the whole payout queue (open)

**Found by:** The fix of [CORE-30](CORE-30-deposits-wait-for-the-queue.md) left this case open.

**How it showed:** Behind 8,000 withdrawals, a transaction with 101 deposits missed 16 blocks. One with 100 missed 4.

**Cause:** A transaction is atomic, and batches leave at most 100 slots. The wait in the API and the clients is correct.

**Fix:** None was tried. The rules see only blocks, so they cannot know that such a transaction waits. Admitting every size within 5 blocks needs one block in six without payouts,
which would pay at most 417 withdrawals a block instead of 476. A sender avoids the wait by splitting the transaction.

**Test:** `api62_large_deposit_waits_for_queue.py`, an expected failure.
