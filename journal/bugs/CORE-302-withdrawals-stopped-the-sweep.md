# CORE-302: one trader's withdrawals stopped all closing payouts

- **Found by:** a model that tested 699c950e.
- **Shown:** with 1,000 withdrawals queued, another holder got no `closing_payout` in 60 blocks.
- **Cause:** `sweepAccount` waited while the queue had 1,000 entries of any kind.
- **Fix:** in rules version 6, it counts only the closing payouts. Each joins the next round, so the sweep's window cannot fill with payouts that wait behind their owners' withdrawals.
- **Cost:** the queue can have 1,000 more entries. Accounts with withdrawals still have one slot in each round.
- **Test:** `TestQueuedWithdrawalsDoNotStopClosingPayouts`.
