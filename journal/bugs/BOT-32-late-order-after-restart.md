# BOT-32: a crashed connector's late order rested without a switch

**Found by:** A model that tested the connector's fixes before their release.

**How it showed:** Under rules version 5, the bot and its connector were killed during a halt of the ledger. The switch fired, the delayed order was placed, and the restarted connector left it open. Version 6 rejects that order.

**Cause:** BOT-3's fix set a new switch only in the process that had sent the order.

**Fix:** A start with a period sets the switch if none is set and the key has an open order.

**Cost:** Orders from a run with `--cancel-after 0` now end one period after a restart without that flag, also if no bot connects.

**Test:** `TestStartSetsTheMissingSwitchOfAnOpenOrder`.
