# WEB-203: the page converted a period with an outdated block interval

**Found by:** The model that designed the rule of CLIENT-190, by reading the code.

**How it showed:** In a browser test, the reported interval changed while the page was open. A dead-man switch of 60 minutes had 1 block instead of 60.

**Cause:** The page read the interval only when it loaded, but a ledger can restart with another.

**Fix:** The switch and a grant read it again before signing.

**Cost:** One request for a period that is given as a time.

**Test:** "a period in minutes is converted with the block interval at the time of signing" in `web/e2e/account.test.ts` fails without the fix.
