# WEB-106: no cancel was signed while resumed records kept failing

**Found by:** A model that tested API-61's fix. The bug is older than that fix.

**How it showed:** A client resumed 500 superseded records at a node 250 ms from the ledger. `cancelAllOrders` was signed only after the last had failed, up to 8.1 s after the call, also with nodes of 4ae1d09.

**Cause:** The sender read the account again whenever any transaction had failed during the read.

**Fix:** A read stands if each of those transactions lost a sequence number that the read shows as consumed. In six runs, the signature took at most 0.8 s.

**Test:** "a cancel is signed after one account read while superseded records keep failing" in `resumed-records.test.ts` fails without the fix.
