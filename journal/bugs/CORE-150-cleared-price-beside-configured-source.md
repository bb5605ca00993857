# CORE-150: a cleared price moved if its source market was configured outside its quotes

- **Found by:** a model that tested the fix of CORE-130.
- **How it showed:** KAL/COIN was configured as 4, with an ask at 3 in the median. KAL/USD was cleared, and rose from 1.000 to 1.333 without an order.
- **Cause:** The configured source's current price was taken from its target, which the ask had clamped. The new rate so applied at once.
- **Fix:** Its current price is the configured one. The tester's script then passed.
- **Cost:** The old rate applies for as long as that quote stands.
- **Test:** `TestClearingAPriceBesideAConfiguredSourceChangesNoPrice`.
