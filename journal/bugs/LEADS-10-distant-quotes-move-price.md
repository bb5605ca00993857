# LEADS-10: two distant orders moved an idle market's price without bound

**Found by** a model that followed earlier testers' leads. **Promises:** G5, B1.

**How it showed.** A trader kept a distant bid and ask in KAL/USD only while KAL/COIN fell. KAL/USD copied only the rises, and gained 27% in five cycles.

**Cause, fix and cost.** See [CORE-1](CORE-1-distant-quotes-pin-price.md).

**Test.** `TestTemporaryQuotesInAnIdleMarketLeaveNoDrift` failed before the fix. It has either market as the idle one, and also near quotes that hold a price back for a while.
