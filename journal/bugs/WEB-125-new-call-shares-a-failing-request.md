# WEB-125: a new cancel or order still shared the status 502 of resumed records

**Found by:** A model that tested the fix of [WEB-107](WEB-107-cancel-shares-a-failing-request.md).

**How it showed:** If some of the resumed records were cancels, a new cancel returned up to 8.4 s after its block. A new order waited for over 38 s.

**Cause:** The retry separated only urgent transactions from others.

**Fix:** Resumed records that got that status share no request with a new transaction. In the tester's script, four cancels returned 0.13 s after their blocks.

**Cost:** Such a retry takes up to four requests instead of two.

**Test:** Two cases of "... does not share the status 502 of a superseded ..." in `resumed-records.test.ts` fail without the fix.
