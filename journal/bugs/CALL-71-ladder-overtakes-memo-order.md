# CALL-71: a ladder overtook a deposit, and left its memo's order open

**Found by:** A model that tested the fix of CALL-50. 699c950e has it too.

**How it showed:** A ladder with quotes overtook a delayed deposit with an order in its memo. That order stayed open, without an error.

**Cause:** The two use different lanes, and only cancels looked for such an order.

**Fix and tests:** The ladder now reports that order; see [CALL-70](CALL-70-later-ladder-loses-quote.md). That it stays open is CLIENT-401.
