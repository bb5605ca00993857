# TOOL-1: a split statement failed for an account with a listed token

**Found by:** A model that tested 699c950e.

**How it showed:** `kaldera statement` failed if the node split the period, and the account had a listed token in only one part (O11).

**Fix and tests:** It is the same bug as [READ-5](READ-5-statement-parts-with-listed-token.md).
