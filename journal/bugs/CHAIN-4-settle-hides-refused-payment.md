# CHAIN-4: `tx settle` called a refused payment unconfirmed

**Found by:** A model that tested 699c950e.

**How it showed:** For as long as the payment was unclaimed, the command said that the transaction might still execute (E5, E6).

**Cause:** `isDecided` listed the errors that are outcomes, and the list was incomplete.

**Fix:** Every error that comes with an outcome is decided, and its JSON form names the transaction.

**Cost:** None.

**Test:** `TestSettledOutcomeKeepsItsCode`.
