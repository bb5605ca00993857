# API-62: A transaction with over 100 deposits waits for the whole payout queue (open)

**Found by:** The fix of [CORE-30](CORE-30-deposits-wait-for-the-queue.md) left this case open.

**How it showed:** Behind 8,000 withdrawals, a transaction with 101 deposits missed 16 blocks. One with 100 missed 4.

**Cause:** A transaction is atomic, and batches leave at most 100 slots. The wait in the API and the clients is correct.

**Fix:** One was tried and rejected. The rules see only blocks, so they cannot know that such a transaction waits. Admitting every size within 5 blocks needs one block in six without payouts.
A build that sealed no withdrawal after five dense blocks passed the script: 101 deposits missed 5 blocks. But behind dust, 2 of 16 larger withdrawals then took 2 blocks without any fork or stall,
which breaks X13, and 40,000 withdrawals took 97 or 98 blocks instead of 84 to 86. A transaction of 500 deposits needs a whole block, so no rule keeps both promises for it. A sender avoids the wait by splitting the transaction.

**Test:** `api62_large_deposit_waits_for_queue.py`, an expected failure.
