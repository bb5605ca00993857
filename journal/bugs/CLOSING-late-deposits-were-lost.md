# A deposit after a closing was lost

- **Found by:** a model that analysed the causes of the known issues of 699c950e.
- **Shown:** from `paying` on, a transfer into custody was rejected with `deposit_lost`, and stayed there. On an EVM chain, nothing refuses such a transfer.
- **Cause:** the bonds wait for every payout, so `applyDeposit` queued none.
- **Fix:** rules version 6 refunds it from [its own queue](../late-refunds.md). `genesis export` leaves those refunds to the closed exchange; it would otherwise have credited them without coins.
  The audit requires the refund, and that it follows every other payout.
- **Remains:** only signers can return coins, so the refunds end when less than a threshold runs.
- **Tests:** `late_refund_test.go`, `settleWithLateDeposits` in the reference model, `TestBrokenClosingRuleIsReported` and `TestSuccessorOfAClosedExchangeHasItsTokensAndBonds`.
