# BOT-31: a connector that only read removed a dead bot's switch

**Found by:** A model that tested the connector's fixes before their release.

**How it showed:** Two connectors on one account were killed, and only the one without orders restarted. With `--cancel-after 0` it removed the switch, and with a period its reads renewed it. The other bot's order stayed open. 699c950e cancelled it.

**Cause:** The fix of BOT-2 and BOT-4 took every connector's order for the key's own after any crash.

**Fix:** A start that finds no order of the key saves the key's next sequence number. If the next start finds the same number, the key has sent nothing since, and the switch is another's.

**Cost:** One synced write at a start, under a key that 0.5.0 ignores. [BOT-50](BOT-50-closed-orders-adopt-switch.md) covers a connector that has traded. One that has lost its directory depends on a node's history ([CONNECT-401](CONNECT-401-switch-of-another-connector.md)).

**Test:** `TestConnectorWithoutOrdersLeavesTheSwitchAfterACrash`, and an expected failure for the lost directory.
