# REPLICA-2: no handover was possible with 52 or more signers

**Found by:** A model that tested 699c950e.

**How it showed:** `ledger handover run` with 37 approvals got 413, so a leaked producer key could not be replaced (L21). A report with 15 handovers and three keys exceeded the same limit.

**Cause:** `JSONRequestBytesMax` was a fixed 8 KiB.

**Fix:** It derives from `AuthorityKeysMax`, `ReportKeysMax` and `SignedHeaderBytesMax`, which gives 33 KiB.

**Cost:** None measured. Such a handover needs a leader of this release.

**Test:** `TestLargestAuthorityApprovesAHandoverAndTheLargestReportIsRead`.
