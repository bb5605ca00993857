# CLIENT-140: Cancel-all of an expired trade-only key succeeded and cancelled nothing

**Found by:** A model that tested the API and the clients on real processes.

**How it showed:** The key held 1 ORE and named no account. After its grant expired, `cancel --all` and `cancel-after` exited with 0, and the account's order stayed open (C16, the rest of LEADS-7).

**Cause:** `is_unused` counted only valid grants, although the state keeps an expired one until the account's next grant or revocation.

**Fix:** `HasGrantTo` includes expired grants. The Go client, the CLI, TypeScript and the page all read `is_unused`, so they are unchanged, and still send the cancel first.

**Cost:** A former key that becomes an account of its own gets the error until its first order, unless it names its address as the account.

**Tests:** `TestExpiredTradeKeyIsUnusedUntilItHasAnOrder` fails without the fix. The test of `HasGrantTo` required the old answer, and now requires the new one.

**Open:** Once the grant is deleted, by its revocation or by the account's next grant or revocation after the expiry, a key that has held funds looks like
a new account. `TestTradeKeyWithADeletedGrantIsUnused` is the expected failure.

- Rejected, by reading: treating every address without an accepted order as unused. A funded account that cancels all orders or sets its switch
  before its first order would get an error, and so would an account whose orders are pruned from the history.
- Not tried: an index of grants by key in the history. It changes the stored format.

**Lead:** A model that tested the fix saw once that anyone's expired grant gives a funded account without orders the same error.
