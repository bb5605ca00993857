# BOT-9: a lookup with both ids denied an open order

**Found by:** A model that tested 699c950e.

**How it showed:** After a lost directory, a lookup or a cancel with `orderId` and `origClientOrderId` found nothing.

**Cause:** Only a lookup by the client id gave a loaded order that id.

**Fix:** That lookup always comes first.

**Cost:** None.

**Test:** `TestLookupWithBothIDsAfterARestart`.
