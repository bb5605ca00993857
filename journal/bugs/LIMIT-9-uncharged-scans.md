# LIMIT-9: tickers, statements, filters, ladders and value topics did work that nobody paid for

**Found by:** `BenchmarkIsolation`. A model that tested 699c950e had listed the ladders as a lead.

**How it showed:** One client within its request rate took a core with tickers of 252 markets, with statements of an early period, or with overview topics, and half of one with a filtered list or a portfolio topic. Other clients' reads, statements and value topics waited behind it (A11, A35).

**Cause:** A request's price depended on its parameters, and only three searches paid for what they read. A topic's read was charged as one, whatever it read. A ladder's outcome counted as one operation.

**Fix:** Each view of the history counts what it reads, and its client pays for that afterwards. A client in debt waits, and a costly one has separate workers and readers of topics. Eight quotes count as one operation. [route-isolation.md](../route-isolation.md) has the design and the numbers.

**Cost:** One address reads about 100,000 records a second, so it gets a statement in parts more slowly, and the JSON outcomes of at most 160,000 quotes. `api.requests_per_second_max` scales both. A node may hold a second statement in memory.

**Test:** `TestReadsAreChargedForTheRecordsThatTheyScanOrRender`, `TestClientInDebtWaitsAndTakesNoWorkerOfOthers`, `TestStatementIsChargedForTheRecordsAfterItsPeriod`, `TestOutcomeOfALadderCountsItsQuotes`, `TestValuesOfACostlyClientDelayNoOtherAndWaitForItsRate`.
