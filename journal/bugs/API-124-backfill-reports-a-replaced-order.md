# API-124: A backfilling node reported an edited, filled order as cancelled

**Found by:** A model that tested the read path.

**How it showed:** `fetchOrder` and `kaldera lookup` called order 7 cancelled, final and unfilled, although its replacement with the same id had filled (A1).

**Cause:** The backfill restores old blocks first, and the route checked the coverage only if it found nothing.

**Fix:** A closed order below a missing block gets 503 `history_unavailable`.

**Cost:** That refusal, until the backfill ends.

**Test:** `TestBackfillingNodeReportsNoClosedOrderThatAMissingBlockMaySupersede` fails without the fix.
