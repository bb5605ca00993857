# BOT-13: the trade stream repeated a trade after a fork

**Found by:** A model that tested 699c950e.

**How it showed:** The ledger forked by two blocks while the connector reconnected to its node, and a bot got one trade twice.

**Cause:** The feed forgot what it had published.

**Fix:** It sends the trades of each height once. [BOT-7](BOT-7-market-stream-gaps.md) has the whole change and its cost.

**Test:** `TestTradeThatANodeResendsIsPublishedOnce`.
