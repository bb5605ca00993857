# KNOWN-11: Statement on a chain dated ahead

**Found by:** The journal listed it.

**How it showed:** Today's statement omitted final deposits.

**Cause:** Their blocks were dated after the period.

**Fix:** The node refuses a period that ends between the present and a final block over a minute ahead.

**Cost:** Such a period needs a later end.

**Tests:** `TestStatementOfThePresentIsRefusedIfFinalBlocksAreDatedAfterIt`.

The first fix also refused a period that starts in the future, which omits nothing. The browser test "midnight separates dates and statements" found that, and the refusal now needs a period that includes the present.
