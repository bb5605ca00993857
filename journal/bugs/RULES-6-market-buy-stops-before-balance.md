# RULES-6: A market buy stopped long before its balance was used

**Found by:** A model that tested the rules of 699c950e.

**How it showed:** With 41.9 COIN, a market buy of 10 KAL that cost 41.8 filled 1 KAL, and blamed the book.

**Cause:** Its price was limited to the balance divided by the whole quantity, as if every fill had the worst price.

**Fix:** In version 6 it trades up to the edge of the band, and ends with `insufficient_balance` where the balance ends. It checks that fill by fill. Planning first, as a swap does, would let an order that is rejected afterwards scan the book for free. A buy that cannot pay its quantity at the best ask is still rejected, so a mistyped quantity spends nothing. A FOK market buy keeps the old bound, which the manual now states.

**Tests:** `TestMarketBuyTradesUntilItsBalanceEnds` runs both versions, and the reference model has the rule. The tester's script passes.
