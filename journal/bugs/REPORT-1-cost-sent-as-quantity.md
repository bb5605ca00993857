# REPORT-1: an order for 30 COIN bought 30 KAL

**Found by:** A model that tested 699c950e.

**How it showed:** CCXT's `createMarketBuyOrderWithCost` and its two relatives traded the cost as a quantity.

**Cause:** The printed settings had `quoteOrderQty: false`, so that a market order could have a price. With that option CCXT drops the cost, and the connector cannot see it.

**Fix:** The option is gone, so a cost arrives as `quoteOrderQty` and is refused. The printed modules drop the price of a market order in a subclass. `fetchBalanceWs` now gets the list that CCXT's parser reads, and `has` no longer offers `fetchCurrencies`.

**Cost:** A module that was saved earlier keeps the bug. With the bare field `ccxt`, a market order with a price throws. Freqtrade's `_order_needs_price` passes none for Binance.

**Test:** `TestCCXTMethodsDoWhatIsAskedOrThrow` calls every method of `exchange.has`. The Python module was not run.

**Rejected:** Keeping the option and refusing a cost in the subclass, which leaves the loss to every user of the bare settings.

**What remains:** CCXT's `createOrder` itself drops `triggerPrice` if `postOnly` is set too, as it does for Binance.

**Also:** CCXT dropped the trigger price of a post-only order, which then rested at once. The printed modules now throw, which `offered_methods.js` checks for JavaScript.
