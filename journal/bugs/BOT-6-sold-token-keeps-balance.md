# BOT-6: `watchBalance` kept a token that was sold

**Found by:** A model that tested 699c950e.

**How it showed:** The stream kept 90 GEM after the bot had sold them.

**Cause:** A node omits a listed token's zero balance, and CCXT updates only the assets that an event names.

**Fix:** Balances have an entry for every market's token. `omitZeroBalances` is honoured. `canTrade` now also follows the key's grant.

**Cost:** One entry for each listed token in each event, and one read in 8 blocks.

**Test:** `TestSoldListedTokenHasAZeroBalance` and `TestOrderTypesAndRejections`.
