# LEADS-7: Rejected order counts as use

**Found by:** A model that tested open leads.

**How it showed:** A rejected order disabled `is_unused`.

**Cause:** Every closed order counted as use.

**Fix:** Only accepted ones among the last 5,000 count.

**Cost:** A longer scan.

**Tests:** `TestOrdersWithOneIDAreFoundInOneScan`, `TestRejectedOrderIsNoUseOfATradeKey`. At first no test failed without the route's change. One now does for each part.

A key whose grant was revoked is no longer a trade-only key, and no state remembers the grant. It still counts as unused unless it has held funds on the exchange.

**Later fix:** A funded key that had never traded for its account still cancelled for itself. A node now also names the account that grants the key and gave it its first funds, unless the key has had an order of its own.
A stranger can cause that error only for an address that it has funded before anyone else, so [NODE-181](NODE-181-foreign-grant-makes-an-account-unused.md) does not return for an account that has deposited. `TestKeyThatItsAccountHasFundedAndGrantedNamesThatAccount` shows it.

**What remains:** A key that has deposited by itself has the same chain as a trader whom a stranger has granted. The alternative is to end grants by address, and to fail every empty cancel-all and first switch of a key that names no account.
That breaks each bot that follows the manual, so it was not built. The expected failure now uses such a key.
