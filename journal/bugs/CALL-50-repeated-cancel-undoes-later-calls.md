# CALL-50: a Go cancel was repeated behind a deposit, and undid later calls

**Found by:** A model that tested the fixes of 699c950e. That release does not have it; the [fix of CALL-2](CALL-2-go-finality-hides-changes.md) caused it.

**How it showed:** The checker of streams did not count a call's no-op exactly once (C1). On real processes, a deposit with an order in its memo, a cancel and a third call were then started 300 ms apart.
The no-op beside an empty ladder executed twice. The third call's order was cancelled, or its dead-man switch removed, and no call returned an error.

**Cause:** After its outcome, the whole request was signed again in the transfer lane, so it followed every call that had been made meanwhile. Such a request can hold cancels, empty ladders, no-ops, a switch and revocations of trade-only keys, but no order or payment.

**Fix:** The id of a memo's order follows from its transaction's id, so the second transaction only cancels those ids. The call returns its own outcome, with `ErrPartiallyExecuted` if the second does not succeed. An order that is already closed is no failure.

**Cost:** The outcome does not count an order that only the second transaction has cancelled. An order that `ExecuteRequest` sends as a data operation in the transfer lane is no longer followed by a cancel, as in 699c950e.

**Test:** `TestOnlyACancelOfTheMemoOrderFollowsASignedDeposit` fails without the fix. `TestCancelOfAMemoOrderIgnoresOnlyAnUnknownOrder` covers the rejections. [The review](../review-repeated-cancel.md) has the runs on real processes.

**Later:** The fix of [CALL-70](CALL-70-later-ladder-loses-quote.md) removed the second transaction, and replaced these tests.
