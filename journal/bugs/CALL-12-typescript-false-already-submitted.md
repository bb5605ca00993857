# CALL-12: one node's word kept a signed file from being sent

**Found by:** A model that tested 699c950e.

**How it showed:** By reading: `submitTransactionFile` threw "already submitted" if a node called the transaction pending.

**Cause:** It took any status but `unknown` as proof.

**Fix:** A pending file is delivered again. A payment counts as submitted only with its receipt, unless the nodes are trusted.

**Cost:** One read of a receipt.

**Test:** "a signed file is sent although a node calls it pending" in `web/client/test/trading.test.ts`, which fails without the fix.
