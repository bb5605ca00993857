# READ-12: the details of amended orders scanned an account's fills without a bound

**Found by:** A model that tested 699c950e.

**How it showed:** A list of 100 amended bids behind 400,000 fills in another market held the only worker for a minute (A11).

**Cause:** The bound and the charge counted only the fills in the order's market.

**Fix:** The details follow an order's predecessors, and read only their fills. Beyond 150 predecessors, or if those are pruned, they scan the account's fills. Every record counts toward the bound and the charge, and the search ends with its request.

If that scan reaches its bound, the search follows up to 20,000 further amendments, from where the scan stopped.

**Cost:** An order with both 20,000 amendments and 20,000 other fills since one of its fills gets no totals. Any bounded search has such a case. Storing the totals with each amendment would remove it, but a backfill indexes blocks in any order, so a record cannot depend on earlier ones.

**Rejected:** Only counting the scan: 100 amended orders behind 200 other fills would then have lost their totals.

**Test:** `TestDetailsOfAnAmendedOrderCountTheRecordsThatTheyScan`, `TestDetailsFollowManyAmendmentsBehindTheBoundOnOtherFills`.
