# WEB-100: a damaged history made an account's own switch fail as "no effect"

**Found by:** A model that tested the fix of WEB-90, which caused it.

**How it showed:** The only node could not read a history file. An account without open orders got `PermissionDenied` from `cancelAllOrdersAfter`, although its switch was set (C1).

**Cause:** The client counted `history_unavailable` as an unused address, but a read error has that code too.

**Fix:** That special case is deleted. As after any failed usage read (WEB-97), the client retries, and then throws a `KalderaError` which says that the switch is set.

**Cost:** With a backfilling node, a trade-only key gets its error up to 1.5 s later.

**Test:** "a dead-man switch whose usage read is refused as history_unavailable ..." in `web/client/test/trading.test.ts`, which fails without the fix.
