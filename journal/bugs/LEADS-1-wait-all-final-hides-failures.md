# LEADS-1: `WaitAllFinal` returned nil for finally rejected orders

**Found by:** A model that followed earlier testers' leads.

**How it showed:** A fork moved orders before their deposits after the calls had returned.

**Cause:** Finality was inferred from a later transaction of the lane, so nobody read the final outcomes.

**Fix:** Every transaction is followed until it is final. `Trader.WaitAllFinal` returns each failure that followed a success.

**Cost:** A busy Trader below `ConfirmFinal` sends each transaction in a second, shared request.

**Tests:** `TestWaitAllFinalReportsEachFailureThatFollowsASuccessOnce`.
