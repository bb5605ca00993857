# CLIENT-121: `tx submit` of an unfunded key's switch advised a deposit

**Found by:** A model that tested the clients.

**How it showed:** It failed with `insufficient_balance`, where `cancel-after` says `unused_account` (CLIENT-87).

**Cause:** The check of another process's switch ran only if the exchange had accepted it.

**Fix:** `checkSwitchInOutcome` also explains a rejection, for `tx submit` and `tx settle`.

**Cost:** One read after such a rejection.

**Test:** `TestRejectedSwitchOfAnotherProcessReportsItsUnusedAccount` fails without the fix.
