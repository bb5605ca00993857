# CLIENT-211: An answer of several reads dropped the stale mark

**Found by:** A model that tested the clients suspected it, and another reproduced it.

**How it showed:** The ledger stopped between the two reads of `kaldera markets`. It printed the stale tickers without the mark or the warning.

**Cause:** The result took its mark from the first read alone. `GetStatement`, and so `kaldera lookup ADDRESS`, did the same with its lists.

**Fix:** The result is stale if any of its reads is.

**Cost:** None.

**Test:** `TestAnswerOfSeveralReadsIsStaleIfOneOfThemIs` fails without the fix.
