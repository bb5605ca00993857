# BOT-2 and BOT-4: the switch of an earlier run cancelled a running bot's stop

**Found by:** A model that tested 699c950e.

**How it showed:** After a lost directory, activity no longer renewed the dead-man switch. After a restart with `--cancel-after 0`, the old switch stayed set.

**Cause:** Only the store's records told the connector that it had orders, and a period of 0 never touched the switch.

**Fix:** A start reads the switch from a node. If it is set and the key has open orders, the connector renews it on activity, or removes it with a period of 0. The first order also carries that removal.

**Cost:** One read at the start, and one new key in the store, which 0.5.0 ignores.

**Test:** `TestActivityAfterARestartRenewsTheSwitch`, `TestRestartWithoutAPeriodRemovesTheSwitchOfOpenOrders` and `TestConnectorWithoutOrdersLeavesTheSwitchUntilItsFirstOrder`.

**Failed attempt:** All connectors share one range of order ids, so the first version looked up each order's sender. A node does not name the transaction that placed an open order. Now an order in that range counts as the key's, unless the key is unused or a clean stop recorded that it had none. So after a crash, a connector that only reads can adopt the switch of another one on the same account.
