# BOT-17: a new subscription started with an outdated quote

**Found by:** A model that tested 699c950e.

**How it showed:** A bot subscribed after the connector had been without a node for 20 s, and got the quote from before that.

**Cause:** The feed never noticed silence.

**Fix:** It sends a value only while a node is current. [BOT-7](BOT-7-market-stream-gaps.md) has the whole change and its cost.

**Test:** `TestFeedWithoutACurrentNodeHasNoValue`.
