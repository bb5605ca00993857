# WEB-99: a later page or a filtered list stayed outdated without a mark

**Found by:** A model that checked the limits of WEB-90 and WEB-91.

**How it showed:** The second page of the open orders showed a cancelled order for as long as its read got no answer (W7).

**Cause:** Only a failed read marked data that no topic covers.

**Fix:** A query of an account is marked 5 s after the oldest change that no finished read covers. While the page polls, that time starts at the previous poll.

**Cost:** On a slow link the mark can appear with each change.

**Test:** "a list that no topic covers is marked while its read is late" in `web/e2e/faults.test.ts`, which fails without the fix.
