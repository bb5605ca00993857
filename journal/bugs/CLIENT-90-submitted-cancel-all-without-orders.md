# CLIENT-90: `tx submit` and `tx settle` failed for a `cancel --all` that found no order

**Found by:** A model that tested the client fixes on real processes.

**How it showed:** With no open order, `cancel --all` succeeded, but the same transaction failed with `unknown_order` in `tx submit` and `tx settle`.

**Cause:** Only `CancelAll` converted that rejection.

**Fix:** `SubmitFile`, `Submit` and `SettleTransaction` share `checkExternalOutcome`, which converts it if it is the only operation. An unused address
gets `ErrUnusedAccount`. If no node says whether the address is used, the rejection stands.

**Cost:** One more read for such a transaction.

**Test:** `TestSubmittedOrSettledCancelAllWithoutOrdersAgreesWithTheOnlineCommand` fails without the fix.
