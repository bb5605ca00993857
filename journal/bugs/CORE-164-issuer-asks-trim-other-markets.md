# CORE-164: an issuer's free asks get other markets' orders trimmed

- **Found by:** a model that read the rules of listings. No release has it.
- **How it showed:** With `orders_max` 240, 300 asks of a listed token closed 10 of 20 asks in KAL/USD. Only each side's protected number stayed.
- **Cause:** Trimming ranks orders by value, which stands for the capital behind them. An issuer has its own token for nothing.
- **Fix:** A listed market's asks above twice their protected number close before all other orders. All parts sum to at most half of the limit, so issuers
  together can claim at most a quarter of a full book. A book that is not full is not affected.
- **Not built:** Counting every listed ask as the smallest order. Dust in any genesis market could then trim honest asks to the protected number.
- **Tests:** `TestIssuersAsksAreTrimmedBeforeOtherMarketsOrders`, `TestFloodOfAListedMarketTrimsNoPrimaryOrder` and `TestTrimmingAgreesWithTheReference`.
