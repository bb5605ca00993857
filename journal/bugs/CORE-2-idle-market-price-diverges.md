# CORE-2: a configured price made an idle market's price diverge

**Found by** a model that tested the state machine and the price feed. **Promises:** B1, X17, X18.

**How it showed.** After `operator set-price KAL/COIN 4.25`, with quotes at 3.99 and 4.01, KAL/USD fell from 1.000 to 0.006 and every bid was evicted.

**Cause.** The idle market copied the move from 4.25 to 4.01 that the feed proposed. The configured price prevented that move, so each report copied it again.

**Fix and cost.** See [CORE-1](CORE-1-distant-quotes-pin-price.md). The idle market converts a price and no longer a move, and so stays at 1.002.

**Test.** `TestConfiguredPriceOutsideTheSpreadMovesTheIdleMarketOnce` ended at 0.016 before the fix.
