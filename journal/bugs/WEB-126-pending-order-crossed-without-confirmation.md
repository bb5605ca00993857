# WEB-126: an order crossed the user's own pending order without a confirmation

**Found by:** A model that tested the page.

**How it showed:** The user sold, and bought at the same price before the next block. No dialog appeared, and the exchange cancelled the ask (W5).

**Cause:** The check knew only the orders of the last block.

**Fix:** A stored transaction has the side and price of its order, so every tab checks those that are not final. The tester's script passes.

**Cost:** The check compares only limits, so it also asks if better orders would fill the new one first. It cannot know an order that another browser or a bot has just sent.

**Test:** "crossing an own order that no block holds yet needs a confirmation, also in another tab" in `web/e2e/orders.test.ts` fails without the fix.
