# WEB-97: a dead-man switch that protects no order succeeded without its check

**Found by:** A model that checked the limits of WEB-90 and WEB-91.

**How it showed:** Against a fake node, the switch succeeded if the usage read was declined. The client's `waitUntilFinal` also resolved if a raw switch was already final (C16).

**Cause:** A failed read counted as an address in use, and the tracker lists no final transaction.

**Fix:** A declined read is repeated for 1.5 s. Without an answer, a `KalderaError` says that the switch is set but unchecked. The client keeps the last final switch that no wait has checked, for its `waitUntilFinal`.

**Cost:** Until one read has succeeded, an overload also gives that error to an account's own key, unless it passes `account`.

**Test:** "a dead-man switch whose usage read is refused as overloaded ..." and "the client's waitUntilFinal reports an unused address's switch ..." in `web/client/test/trading.test.ts`. Both fail without the fix.

On real nodes, a proxy that declined the usage read gave that `KalderaError`, and a late `waitUntilFinal` threw `PermissionDenied`.
