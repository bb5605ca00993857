# WEB-105: one node's false height postponed a trade key's expiry and the dead-man switch

**Found by:** A model that repeated CLIENT-91 with the TypeScript client.

**How it showed:** The first of three nodes added 1,000,000 to the height of `/v1/network`. `cancelAllOrdersAfter` for 200 blocks set the switch to block 1,000,248, and a grant lasted as much too long.

**Cause:** WEB-85's check covered only a transaction's expiry.

**Fix:** The height of both calls passes that check, with WEB-85's cost and limit. The same script now gives block 253.

**Test:** "one of three nodes cannot postpone a dead-man switch" in `trading.test.ts` fails without the fix.
