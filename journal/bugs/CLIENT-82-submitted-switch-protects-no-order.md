# CLIENT-82: `tx submit` and `tx settle` succeeded for a dead-man switch that protects no order

**Found by:** A model that tested the clients on real processes.

**How it showed:** A trade-only key set the switch without `--account`. Both commands succeeded, and the account's order stayed open after the period.

**Cause:** Only `CancelAllAfter` checked whether the address was unused.

**Fix:** `SubmitFile`, `Submit` and `SettleTransaction` make the same check if the outcome has a switch of the sender's own address.

**Cost:** One more read for such a transaction.

**Test:** `TestSubmittedOrSettledSwitchOfATradeKeyIsNoSuccess` fails without the fix. The tester's script passed in one run.
