# CHAIN-50: a fast EVM devnet rejected every order of a connector

**Found by:** A model that tested the fix of CHAIN-30. The conditions of rules version 6 caused it, and that fix left it.

**How it showed:** On `kaldera devnet --evm --block-interval 250ms`, with the chain 70 s ahead, each order of a connector with the default period failed with `switch_not_set` and "safe to repeat". 699c950e placed them.

**Cause:** The switch's time was in the chain's past, so the exchange rejected it, and each order required it.

**Fix:** Where both clients omit the placement deadline, they also omit the switch's condition.

**Cost:** On such a devnet an order can rest without a switch, as in 699c950e.

**Test:** `TestOrderIsPlacedOnADevnetWhoseTimeIsAheadOfTheClock` on geth. Only the tester's script covers TypeScript; it failed before the fix.
