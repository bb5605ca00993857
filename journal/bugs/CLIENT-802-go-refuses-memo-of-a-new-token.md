# CLIENT-802: Go refused a deposit's order memo for a newly listed token

**Found by:** A model that tested the clients. 0.5.0 has it too.

**How it showed:** A `Trader` that had started before the listing called the token unknown, also on a repetition. Nothing was sent.

**Cause:** It parsed the memo with its cached catalog.

**Fix and tests:** Those of [CLIENT-805](CLIENT-805-catalog-lacks-a-new-listing.md).
