# BOT-50: a connector whose orders had closed took over another's switch

**Found by:** A model that tested the fix of BOT-31. CONNECT-401 named the case of a crash, but not that of a clean stop.

**How it showed:** One of an account's two connectors placed and cancelled an order, and restarted with its directory. With `--cancel-after 0` it removed the switch of the other, dead bot, and with a period its reads renewed it. That bot's order stayed open, after SIGTERM and after SIGKILL.

**Cause:** The fix of BOT-2 and BOT-4 takes an order without a client id for the key's own, unless the store is known to be complete. BOT-31's fix knew that only for a key that had sent nothing.

**Fix:** While the store has every open order of the key, the connector saves the bound of its signed sequence numbers. An order is durable before it gets its number, so a start that finds no higher number on the chain has every order.

**Cost:** At most ten more synced writes a second while the connector sends, outside the path of an order.

**Open (CONNECT-401):** A lost or restored directory, one of 0.5.0, or a crash before that write leaves no proof. It stays so until a start finds no order without a client id, or follows a clean stop of a run that has neither ordered nor adopted a switch.

**Test:** `TestConnectorWhoseOrdersHaveClosedLeavesTheSwitchOfAnother`. The tester's script also covers the kill.
