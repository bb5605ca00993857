# CLIENT-803: the connector reported a ticker from an incomplete history

**Found** by a model that tested the clients. While its first node restarted, a connector read from one without a trading history. After a trade of 10 at 4, `fetchTicker` gave a last price and a volume of 0.

**Cause.** Unlike its trades and candles, the connector's tickers ignored the page's coverage.

**Fix.** They wait for a complete history too.

**Cost.** While the selected node lacks one, a ticker request ends with a timeout, as a request for trades does. Since [CLIENT-820](CLIENT-820-market-data-during-a-backfill.md), that needs every node to lack one.

**Test.** `TestTickerIsNotReadFromAnIncompleteHistory`.
