# CLIENT-8: The documented lookup led to a double payment

**Found by:** A model that tested the trader's write path.

**How it showed:** After a restart, the lookup of an unconfirmed withdrawal said "not found" while the Trader still delivered it.

**Cause:** Nothing could decide an unconfirmed transaction, and the documents offered the lookup for that.

**Fix:** `SettleTransaction` and `kaldera tx settle` wait until a final block has consumed the number, with a no-op if necessary, and then ask two nodes. `LookupTransaction` reports the client's unconfirmed transactions as pending.

**Cost:** A Client remembers up to 65,536 ids.

**Tests:** `TestUnconfirmedTransactionThatNoNodeKnowsIsPending`, `TestSettledTransactionCannotExecuteLater`.
