# CALL-14: a final result showed an order as open at a block where it was filled

**Found by:** A model that tested 699c950e.

**How it showed:** An ask rested in block 14 and was filled in 15. Its result said `open` at height 16 (A1, A7).

**Cause:** The order was as its own block left it, but the result named the head.

**Fix and tests:** It is the same bug as [READ-6](READ-6-outcome-names-later-block.md).
