# EVM-8: the page shows paid relay fees only in the statement (open)

**Found by:** A model that read the code.

**Effect:** On an EVM chain, a trader must open the statement to see which relay fees it has paid. No amount is wrong.

**Fix:** None was attempted, because it needs a new view on the page.

**Test:** `web/page/test/known-bugs.test.ts` shows that the transfer history has no list of fees.
