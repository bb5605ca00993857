# CLIENT-140: Cancel-all of an expired trade-only key succeeded and cancelled nothing

**Found by:** A model that tested the API and the clients on real processes.

**How it showed:** The key held 1 ORE and named no account. After its grant expired, `cancel --all` and `cancel-after` exited with 0, and the account's order stayed open (C16, the rest of LEADS-7).

**Cause:** `is_unused` counted only valid grants, although the state keeps an expired one until the account's next grant or revocation.

**Fix:** `HasGrantTo` includes expired grants. The Go client, the CLI, TypeScript and the page all read `is_unused`, so they are unchanged, and still send the cancel first.

**Cost:** A former key that becomes an account of its own gets the error until its first order, unless it names its address as the account.

**Tests:** `TestExpiredTradeKeyIsUnusedUntilItHasAnOrder` fails without the fix. The test of `HasGrantTo` required the old answer, and now requires the new one.

**Second fix:** A revocation, or the account's next grant or revocation after the expiry, deletes the grant, and the key then looked like a new account.
The block now reports each deleted grant as an event, and the history indexes it by key among the funds, which it retains longest. So the state answers until the deletion,
also for a grant that precedes the upgrade, and the history afterwards. The new table needs no format version, and no state hash changes.

**Its cost:** A gap can hide the record. So a backfilling node answers 503 for every funded address of which it knows no accepted order, and the clients then
fail an empty cancel-all or report the switch as unconfirmed, unless another node answers or they name the account. The Go client waits 1.5 s instead of a minute
for that answer when it only explains a rejection. Clients of earlier releases wait as long as before. One history entry for each deleted grant.

**Its tests:** `TestTradeKeyWithADeletedGrantIsUnused`, `TestRevokedTradeKeyIsUnusedOnlyAfterTheBackfill` and `TestRejectionDoesNotWaitForABackfillingNode` fail without it.
On a devnet of c6e7c95 with a valid and an expired grant, upgraded before the revocation, `cancel --all` and `cancel-after` of both keys exited with 0 at b2e4ccc.
With the fix they exit with 1, also after a restart, those of an ordinary account exit with 0, and the history stays complete.

**Open:** The history has no record of a deletion that it has pruned, or in a block that an earlier release stored. `TestTradeKeyIsUnusedWithoutARecordOfItsDeletedGrant`
is the expected failure.

- Rejected, by reading: treating every address without an accepted order as unused. A funded account that cancels all orders or sets its switch
  before its first order would get an error, and so would an account whose orders are pruned from the history.
- Rejected, by reading: a new format version or retention class. Either makes every stored history incomplete until it is replayed from the genesis.
- Not tried: a scan of the stored transactions at the first start. They are pruned sooner than the funds, and do not show the deletion of an expired grant.

Anyone's grant gives a funded account without orders the same error: see [NODE-181](NODE-181-foreign-grant-makes-an-account-unused.md).
