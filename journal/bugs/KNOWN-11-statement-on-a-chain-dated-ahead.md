# KNOWN-11: Statement on a chain dated ahead

**Found by:** The journal listed it.

**How it showed:** Today's statement omitted final deposits.

**Cause:** Their blocks were dated after the period.

**Fix:** The node refuses a period that ends between the present and a final block over a minute ahead.

**Cost:** Such a period needs a later end.

**Tests:** `TestStatementOfThePresentIsRefusedIfFinalBlocksAreDatedAfterIt`.

The first fix also refused a period that starts in the future, which omits nothing. The browser test "midnight separates dates and statements" found that, and the refusal now needs a period that includes the present. It fails without the refusal, and also if the minute of tolerance is removed. The other tests set the node's clock to 2100. A model that did not write that change found no test weakened by it: only the statement's period reads that clock, and their blocks are then in the past, as real ones are.
