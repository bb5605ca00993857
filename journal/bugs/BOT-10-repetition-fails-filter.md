# BOT-10: the repetition of an open order was called invalid

**Found by:** A model that tested 699c950e.

**How it showed:** After a vote on the tick size, a repetition got `PRICE_FILTER` instead of `Duplicate order sent.`

**Cause:** The filters were checked before the client id.

**Fix:** A duplicate takes precedence over every filter.

**Cost:** During a start, an order that fails a filter waits for its answer.

**Test:** `TestRepetitionIsADuplicateAlthoughItFailsAFilter`.
