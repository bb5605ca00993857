# BOT-3: a dead bot's order rested without a switch

**Found by:** A model that tested 699c950e.

**How it showed:** An order that an outage delayed beyond the switch's period was placed after the switch had fired.

**Cause:** Renewals were separate transactions, and nothing tied an order to them.

**Fix:** An order's transaction starts with the request for the switch, unless a final block has applied one with a quarter of its period left. The `Trader` then always adds `NeedsSwitch`. An order is not signed after its request has timed out. Under rules version 5, an order that becomes final without a switch causes a new one. A failed renewal is repeated, and so is a failed settlement of an order.

**Cost:** One more operation in the transactions of the first three blocks after a pause. A late `cancelReplace` cancels without placing, and says so with -2021.

**Test:** `TestFirstOrderCarriesTheSwitch`, `TestReplacementWithoutTheSwitchReportsItsCancel`, `TestDelayedOrderDoesNotRestWithoutTheSwitch`, `TestDelayedOrderGetsANewSwitchUnderRulesWithoutConditions` and `account/trading_test.go`.

**Rejected:** Waiting for a final switch doubles the first order's latency. A switch in every transaction lets each renewal fail the unsigned orders, which the `Trader` counts as superseded.

**Wrong guess:** That this could not hit the first order. Its own renewal races with it, so such a transaction is sent once more.
