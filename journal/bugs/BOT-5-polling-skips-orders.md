# BOT-5: polling `allOrders` by time skipped orders

**Found by:** A model that tested 699c950e.

**How it showed:** Five orders of the account's owner made a poller skip 25 of the bot's 111.

**Cause:** A list could pass the time of a pending order, and another program's order could get an earlier time than a listed one.

**Fix:** A list waits for the pending orders that precede its last one. Another program's order gets at least the time of the newest decided order.

**Cost:** Such a list waits for up to three blocks.

**Test:** `TestListOfOrdersNeverPassesOneThatAppearsLater`.

**Rejected:** Ending the list before the oldest pending order, which would omit orders that the bot has just placed.
