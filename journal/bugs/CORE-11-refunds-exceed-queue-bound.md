# CORE-11: once a new account costs a fee, deposit refunds ignore the payout queue's bound (minor)

- **Promise:** X11 ("only an account with none may add one"), X3 ("If the payout queue has no room, the sender is credited instead").
- **A user sees:** one sender adds 100 refunds to a full queue in one transaction. Expected: at most 1.
- **Trigger:** three quarters of `accounts_max` exist, the queue is full, and a sender without an exchange account deposits 5 COIN each time with an unreadable memo. The script sets `accounts_max=8` and `payout_queue_max=10`.
- **Cause:** `internal/core/exchange/deposit.go`, `applyDeposit`, credits only if `computeOpeningFee(sender) == 0`, and otherwise queues without any check, also if the deposit could pay the fee.
- **Harm:** by reading, the hard bound of 462,144 is skipped too, so in a stall the state grows by up to 500 payouts a block for 0.5 COIN. With defaults it needs 1,500,000 accounts.
- **Repeated:** 2 of 2. **Control** (default `accounts_max`): 1 refund, 1 of 1.
- **Suggested fix** (rules version 4): credit the deposit less the fee. If the deposit cannot pay the fee, merge the refund into the sender's queued one, and document that case.

Found by a model that tested this part. The bug is open.
