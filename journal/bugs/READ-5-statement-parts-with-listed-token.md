# READ-5 and TOOL-1: the parts of a statement could not be joined

**Found by:** A model that tested 699c950e.

**How it showed:** `kaldera statement` failed for a split period in which the account first got a listed token (A23, O11).

**Cause:** A part omits the listed tokens that it does not use, and both clients required equal rows.

**Fix:** They compare by asset with an absent balance as zero, and add the missing opening and closing rows.

**Cost:** The added rows follow the others, so their order can differ from that of a single response.

**Test:** `TestStatementsJoinWithAnAbsentBalanceAsZero`, and a test in `statement.test.ts`.
