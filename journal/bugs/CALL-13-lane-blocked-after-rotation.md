# CALL-13: after a key rotation, one order blocked a Go trader permanently

**Found by:** A model that tested 699c950e.

**How it showed:** An order with the previous authority version stayed unconfirmed, and every later call waited behind it (C5, C24, C33).

**Cause:** The refusal is final but has no receipt, so the machine retried the order without end. A no-op would have had the old version too.

**Fix:** The machine abandons the order, as TypeScript's does, and the `Sender` reads the account before it signs the no-op. A check for gaps updates the version too.

**Cost:** One read after such a refusal.

**Test:** `TestTransactionWithAnOutdatedAuthorityVersionDoesNotBlockItsLane`, and a case in `testdata/client/delivery/failures.txt`.
