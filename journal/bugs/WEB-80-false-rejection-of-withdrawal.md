# WEB-80: one node made `waitForWithdrawal` report a paid withdrawal as rejected

**Found by:** A model that tested the clients.

**How it showed:** The first of three nodes denied the payout and listed a final rejection. The bot repeated the withdrawal, and the recipient got 40 COIN instead of 20. This broke C9.

**Cause:** A second node confirmed only the payment, not the rejection.

**Fix:** Both need two nodes. Otherwise the call leaves that node and throws a `KalderaError` after 15 s. In the script that showed the bug, the recipient now has 20 COIN.

**Cost:** Two more reads before such a rejection. With one of two nodes down, the rejection stays unconfirmed.

**Test:** "waitForWithdrawal believes the rejection of 1 of three nodes only if they are two" in `failover.test.ts`, which fails without the fix.
