# CLIENT-400: one node can misreport orders and grants (open)

**Found by:** A model that read the manual and the journal of 699c950e.

**How it showed:** By design, the clients believe one node about orders, rejections, amounts before finality, and the result of a grant, a revocation or an operator's command.

**Cause:** Only final payments have [receipts](../receipts.md).

**Fix:** None.

**Test:** `TestDefaultClientBelievesOneNodesReportOfSuccess` is the expected failure.
