# ARCHIVE-3: the log named the configured URL while the node used a discovered one

**Found by:** A model, before release 0.5.0. It was a known issue.

**How it showed:** After the replicas had moved, `following the ledger` still named a removed replica.

**Cause:** The line used the name that the endpoint had at the start.

**Fix:** It asks the endpoint for its present URL.

**Cost:** None. Warnings about a failed endpoint still name its entry of `ledger.urls`.

**Test:** `TestLogNamesTheDiscoveredURLInUse`.
