# API-20: A statement omitted blocks of a period that had ended

**Found by:** A model that tested the fixes of the API and the clients.

**How it showed:** A gateway without a ledger link gave a closing balance of 0 instead of 777,000 COIN, with no mark. By reading, a statement of yesterday that is requested just after midnight lacked the last two blocks, and blocks with equal timestamps could fall between two statements.

**Cause:** The period was cut at the node's last final block without a check.

**Fix:** The node answers `behind` unless it knows a block after the period and all before that one are final, if it is stale or the period has ended. `ExportStatement` retries for a minute.

**Cost:** A statement waits up to two blocks after its period ends. A stale node serves only periods that its final blocks cover.

**Tests:** `TestStatementOmitsNoKnownBlockOfAnEndedPeriod`, `TestStatementIsRequestedAgainWhileTheNodeIsBusy`. Both fail without the fix.
