# OPS-400: after `ledger restore`, the audit could not name a fork as the cause of a late refund

- **Found by:** a model that read the restore's code.
- **How it showed:** `/v1/forks` of a restored ledger is empty, so a refund that a fork had delayed counted as a violation of P2.
- **Cause:** Only the replicas store the list. Mirrors and archives hold blocks.
- **Fix:** Each fork raises `Branch` in the signed header. The audit takes a rise within an epoch that the ledger does not list for a fork.
- **Rejected, by reasoning:** Rebuilding the list in the restore. Its depth, mode and counts would be invented, and only a backup could supply some of them.
- **Cost:** A header does not show the depth, so an unlisted fork of depth 1 excuses one block too many. The report's count of forks, and its latency without forks, still use only the list.
- **Test:** `TestHeadersShowAForkThatTheLedgerDoesNotList` replaces the expected failure, which tested the ledger's list. `TestNetworkAuditFindsTheForkThatARestoredLedgerOmits` covers the headers of a real ledger.
