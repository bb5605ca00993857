# CLIENT-19: Three uncertain answers looked like successes

**Found by:** A model that tested the fixes of the API and the clients.

**How it showed:** By reading: with `ConfirmSubmitted`, stage `unknown` ended a call as a success. The dead-man switch of a trade-only key that names no account succeeded on a backfilling node. The CLI's text did not show that an answer was stale.

**Cause:** The first two answers were new (RECORD-4, API-7), and the client did not know them. The text output omitted the mark.

**Fix:** The client submits a dropped transaction again. That node's refusal gives `ErrUnusedAccount`. The CLI warns on standard error.

**Cost:** While every node backfills, the switch fails for a trade-only key that trades for itself and has no known order. It is set all the same.

**Tests:** `TestDroppedTransactionIsNotSubmitted`, `TestSwitchOfAKeyThatABackfillingNodeCannotClearIsNoSuccess`, `TestStaleAnswerIsPrintedWithAWarning`. Each fails without the fix.
