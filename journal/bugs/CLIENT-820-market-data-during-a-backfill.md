# CLIENT-820 and CLIENT-822: while a connector's first node backfilled, its tickers failed or were wrong

**Found** by a model that tested CLIENT-803's fix. The first of two nodes had lost its history, and a proxy to the ledger held back its backfill. The second had a trade of 10 at 4.

- CLIENT-820: `fetchTicker`, `fetchTrades` and `fetchOHLCV` failed with -1001 until the backfill ended. For the ticker, CLIENT-803's fix had caused that, in place of a wrong answer.
- CLIENT-822: `watchTicker` gave a volume of 0, also before that fix.

**Cause.** A backfilling node is current, so the client stays with it, and the connector repeated its reads there. The market's feed ignored the coverage of the overview.

**Fix.** A read with a gap asks the other nodes. A feed publishes no ticker or candle of an incomplete overview, and moves to a node with a complete history.

**Cost.** That move closes the market's streams once. If that node then dies, the feed keeps its last book for 10 s before it returns to the others (11 s in one run).
While no node has a complete history, the streams of tickers and candles are silent, even if the gap is older than their period.

**Tests.** `TestMarketDataComesFromAnotherNodeDuringABackfill` and `TestTickerOfAnIncompleteHistoryIsNotPublished`.
