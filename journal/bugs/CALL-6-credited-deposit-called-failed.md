# CALL-6 and CHAIN-6: a deposit whose coins were not back was called safe to repeat

**Found by:** A model that tested 699c950e.

**How it showed:** A rejected memo ended with its reason code, although 500 COIN had been credited because the payout queue was full (C13). On an EVM chain, the same happened when the token refused the refund (E6).

**Cause:** `interpretOutcome` returned the first rejection before it looked at the funds.

**Fix:** `checkMovedFunds` comes first. It returns `ErrPaymentRefused`, or `ErrPartiallyExecuted` for a credited or lost deposit. Neither wraps a `*RejectedError`. `ErrUnusedAccount` beside a placed order is partial too.

**Cost:** A program that expects a `*RejectedError` for every rejected memo must also test for these two errors.

**Test:** `TestDepositWhoseCoinsAreNotBackIsNotSafeToRepeat`, `TestUnusedAccountBesideAPlacedOrderIsNotSafeToRepeat`.
