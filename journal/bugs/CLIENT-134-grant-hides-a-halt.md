# CLIENT-134: A grant with a time reported a halt as a lack of nodes

**Found by:** A model that tested the clients' newest fixes.

**How it showed:** After a theft, `trade-key grant --expires-in 30d` with several nodes failed as `unavailable` after 29 s. CLIENT-110's fix had caused this.

**Cause:** The survey of the block interval preceded the check of the status, and halted nodes do not vote.

**Fix:** `GetBlockIntervalMs` checks the status first if it needs a second node. The tester's script passes.

**Test:** `TestConfirmedBlockIntervalReportsAHalt` fails without the fix.
