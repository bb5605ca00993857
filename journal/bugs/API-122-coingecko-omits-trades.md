# API-122: CoinGecko's trades of one side were cut short without a mark

**Found by:** A model that tested the read path.

**How it showed:** After one sell and 6,000 buys, `historical_trades?type=sell` returned no trade and called the history complete.

**Cause:** A page scans at most 5,000 records, and the route ignored its cursor.

**Fix:** The route continues for up to 16 pages, and stops at `start_time`. If the list is still short after those 80,000 trades, it answers `too_large`.

**Cost:** Each further page takes 10 units of the client's rate.

**Test:** `TestCoinGeckoTradesOfOneSideAreCompleteOrRefused` fails without the fix.
