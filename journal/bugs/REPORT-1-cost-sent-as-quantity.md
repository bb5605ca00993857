# REPORT-1: an order for 30 COIN bought 30 KAL

**Found by:** A model that tested 699c950e.

**How it showed:** CCXT's `createMarketBuyOrderWithCost` and its two relatives traded the cost as a quantity.

**Cause:** The printed settings had `quoteOrderQty: false`, so that a market order could have a price. With that option CCXT drops the cost, and the connector cannot see it.

**Fix:** The option is gone, so a cost arrives as `quoteOrderQty` and is refused. The printed modules drop the price of a market order in a subclass. `fetchBalanceWs` now gets the list that CCXT's parser reads, and `has` no longer offers `fetchCurrencies`.

**Cost:** A module that was saved earlier keeps the bug. With the bare field `ccxt`, a market order with a price throws. Freqtrade's `_order_needs_price` passes none for Binance.

**Test:** `TestCCXTMethodsDoWhatIsAskedOrThrow` calls every method of `exchange.has`. The Python module was not run.

**Rejected:** Keeping the option and refusing a cost in the subclass, which leaves the loss to every user of the bare settings.

**Also:** CCXT dropped the trigger price of a post-only order, which then rested at once. The printed modules now throw, which `offered_methods.js` checks for JavaScript.

**What remains:** The field `ccxt` alone still drops that trigger price, and a module from 0.5.0 also the cost. The connector cannot fix either, because the request equals that of a plain order, as `known_bugs.js` asserts for the trigger price.
The only refusals left are too wide. Removing `STOP_LOSS_LIMIT` from the markets' order types makes CCXT throw, but for every stop. Refusing market orders from outdated settings would stop a saved Freqtrade configuration from selling in an emergency.
