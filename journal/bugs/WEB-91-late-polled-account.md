# WEB-91: a polling page showed account data up to 9 s late without a mark

**Found by:** A model that tested the fix of WEB-86.

**How it showed:** Without a WebSocket, a new order was missing for over 6 s if each request took 1.8 s, and for 9 s if a portfolio read got no answer. The page marked nothing (W7).

**Cause:** Only a late status or a failed read caused a mark. Nothing measured the age of the data.

**Fix:** A polled portfolio or account history is marked 5 s after it was last known to be current: the start of its read, or of a later status poll that found no new block.

**Cost:** On a slow link without a WebSocket, the mark can appear and disappear with each poll.

**Limit:** It left out the lists that no topic covers: WEB-99.

**Test:** "a polling page marks balances whose read is late, although the status is not" in `web/e2e/faults.test.ts`, which fails without the fix.
