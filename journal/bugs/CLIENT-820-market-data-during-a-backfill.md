# CLIENT-820: while a connector's first node backfilled, its market data failed

**Found** by a model that tested CLIENT-803's fix. The first of two nodes had lost its history, and a proxy to the ledger held back its backfill. The second had a trade of 10 at 4.

`fetchTicker`, `fetchTrades` and `fetchOHLCV` failed with -1001 until the backfill ended. For the ticker, CLIENT-803's fix had caused that, in place of a wrong answer.
The same run showed [CLIENT-822](CLIENT-822-streamed-ticker-during-a-backfill.md).

**Cause.** A backfilling node is current, so the client stays with it, and the connector repeated its reads there.

**Fix.** A read with a gap asks the other nodes.

**Test.** `TestMarketDataComesFromAnotherNodeDuringABackfill`.
