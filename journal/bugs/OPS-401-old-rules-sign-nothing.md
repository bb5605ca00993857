# OPS-401: under rules before version 4, withdrawals wait (open)

**Found by:** A model that read the manual and the journal of 699c950e.

**How it showed:** A node of this release serves reads under those rules, but signs nothing. The releases that do sign them can freeze custody.

**Cause:** Five bugs of those frozen rules had no complete workaround, so [nodes only replay them](../old-rules.md).

**Fix:** None.

**Test:** `TestStoredNetworkUnderOldRulesServesReadsAndSignsNothing` is the expected failure.
