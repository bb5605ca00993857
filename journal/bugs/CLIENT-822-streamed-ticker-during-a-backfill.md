# CLIENT-822: while a connector's first node backfilled, its ticker stream had a volume of 0

**Found** by a model that tested CLIENT-803's fix, in the run of [CLIENT-820](CLIENT-820-market-data-during-a-backfill.md). `watchTicker` gave a volume of 0 after a trade of 10, also before that fix.

**Cause.** The market's feed ignored the coverage of the overview.

**Fix.** A feed publishes no ticker or candle of an incomplete overview, and moves to a node with a complete history.

**Cost.** That move closes the market's streams once. If that node then dies, the feed keeps its last book for 10 s before it returns to the others (11 s in one run).
While no node has a complete history, the streams of tickers and candles are silent, even if the gap is older than their period.

**Tests.** `TestTickerOfAnIncompleteHistoryIsNotPublished` and `TestMarketDataComesFromAnotherNodeDuringABackfill`.
