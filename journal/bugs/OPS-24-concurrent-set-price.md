# OPS-24: concurrent `set-price` commands lost a price

**Found by** a model that tested the operators' tools. **Promises:** O14.

**How it showed.** Two commands for different markets both succeeded, but in 9 to 17 of 40 rounds the file lacked one price.

**Cause.** `SetPrice` read, changed and replaced the file without a lock.

**Fix.** It locks a file beside the price file, with the suffix `.lock`. That file is the only cost.

**Test.** `TestConcurrentSetPriceCallsLoseNoPrice` failed before the fix.
