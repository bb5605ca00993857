# TOOL-15: the successor took the thieves' price for a listed market

- **Found by:** a model that tested 699c950e. **Promises:** O7.
- **How it showed:** A report of 0.01 just before the theft replaced a price of 2.
- **Cause:** Only primary markets had a history of prices.
- **Fix:** Every open market has one. It starts at the listing's price whenever the market opens.
- **Cost:** 461 kB for each open market during an export. A market that is younger than a day starts at its listing's price, also after a closing.
- **Test:** `TestSuccessorIgnoresTheThievesLastPriceOfAListedMarket`.
