# FILL-701: the switch fired on a live bot after another key had amended its order

**Found by:** A model that tested the fix of [CONNECT-401](CONNECT-401-switch-of-another-connector.md), which caused it. No release had it.

**How it showed:** Another trade-only key of the account changed the price of a bot's only order, and the bot's connector then lost its directory. The bot went on polling, but its switch was not renewed, and cancelled the order.
With the directory, or before CONNECT-401's fix, the order stayed.

**Cause:** An amendment places the order again, so `trade_key` judged it by the amendment's block, in which only the other key had acted.

**Fix:** The filter keeps an order if its block also closed one with the same id. That replaces the special case for a triggered stop. Both records are pruned together.

**Cost:** One lookup for each order that the filter would omit. A connector without its directory again takes another connector's amended order for its own.

**Test:** `TestTradeKeyFilterKeepsAnOrderThatAnotherKeyHasAmended`. The triggered stop was checked only as processes.
