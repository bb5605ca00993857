# BOT-7, 13, 17 and 19: market streams skipped, repeated or kept outdated events

**Found by:** A model that tested 699c950e.

**How it showed:** After an outage, `watchTrades` skipped 61 trades, a new subscriber got a quote that was 20 s old, and a finished candle kept partial values. A fork during a reconnection repeated a trade.

**Cause:** A feed kept its subscribers when it restarted at the head, forgot what it had published, never noticed silence, and knew only the newest candle.

**Fix:** A feed closes its sockets when it restarts, and after 10 s without a current node. It sends a value only while a node is current, and the trades of each height once. When a candle ends, or a fork replaces its end, it reads and sends the finished candles, or else closes those sockets.

**Cost:** Bots reconnect after an outage of 10 s. A feed with subscribers to candles reads once in each interval, which can delay its other events by up to 2 s.

**Test:** `market_feed_test.go`.
