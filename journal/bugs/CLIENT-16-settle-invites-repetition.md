# CLIENT-16: `tx settle` could misreport what it had decided

**Found by:** A model that reviewed the fix of CLIENT-8.

**How it showed:** With a missing key file or a wrong flag, it failed without a code, and its help called the first command safe to repeat then. It also reported success for a transaction of which the exchange has no result.

**Cause:** Only the errors of `SettleTransaction` became `unconfirmed`, and that method accepted any inclusion.

**Fix:** Every failure of the command other than a final refusal or rejection has the code `unconfirmed`. An outcome with neither an operation nor a transfer is unconfirmed.

That it cannot decide while one of two nodes is down is intended: one node's "never executed" would cause a double payment. It ends as unconfirmed after a minute, and says to wait or to list only a trusted node.

**Cost:** A usage error of `tx settle` has the code `unconfirmed`.

**Tests:** `TestFailureOfSettleThatDecidesNothingIsUnconfirmed`, `TestSettledTransactionThatTheExchangeDidNotExecuteIsNoSuccess`, `TestSettlementNeedsASecondNodeAndEndsWithoutOne`. Each fails without the fix.
