# CLIENT-94: A dead-man switch succeeded without its check for an unused address

**Found by:** The model that fixed WEB-97, by reading the Go client, and a model that damaged a node's history.

**How it showed:** While the node refused the usage read as overloaded, a trade-only key's `cancel-after` without `--account` succeeded (C16).
When the node could not read its history, an ordinary account got `unused_account`.

**Cause:** `newUnusedSwitchError` took `history_unavailable` for an unused address, and any other failed read for one in use.

**Fix:** The read is repeated for 1.5 s. Without an answer the call ends as unconfirmed, and says that the change has executed. It at first said "the switch is set" also after `cancel-after off`. Settling it repeats the check.

**Cost:** Until one read of a Trader has succeeded, an overload also gives that error to an account's own key, unless it names its account.

**Test:** `TestSwitchIsUnconfirmedUntilANodeAnswersItsCheck` fails without the fix. `TestSwitchOfAKeyThatABackfillingNodeCannotClearIsNoSuccess` now expects this error.
