# Dust refunds could take the trading fees

**Found by:** A model that tested 699c950e.

**How it showed:** 500 deposits with an unreadable memo and their batch cost 7.5 million gas, and the pool paid their relay the price of 15 million.

**Cause:** The pool paid `withdrawal_fee` for each refund, and a transfer to the sender of a deposit costs a quarter of that.

**Fix:** From rules version 6 the pool pays nothing for a deposit's refund. A least amount would not help, because the refund returns it.

**Cost:** A relay pays the gas of such refunds, which is less than their deposits have cost.

**Test:** `TestWithdrawalsAndTradingFeesPayTheRelayOfABatch`, under both versions.
