# OPS-308: a relisted primary market ignored the voted price

- **Found by:** a model that tested 699c950e. **Promises:** X38.
- **How it showed:** A vote reopened ORE/COIN at 7, and its reference price stayed 2.
- **Cause:** The signers' standing reports for the closed market replaced the price in the block of the activation. Their cross rates would also have pulled it back.
- **Fix:** While a listing is scheduled to reopen a primary market, the default feed abstains on it and drops its cross rates. The first report after the activation estimates them from the new prices. No rule changes.
- **Cost:** The closed market's reference price stands still during the notice. A configured price still prevails, and so do a quorum of nodes of an earlier release, or a notice shorter than the interval between heartbeats.
- **Test:** `TestReopenedPrimaryMarketKeepsTheListingsPriceAndMovesNoOther`.
