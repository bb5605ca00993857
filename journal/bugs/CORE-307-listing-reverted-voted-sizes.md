# CORE-307: a listing vote reverted a vote on the market's sizes

- **Found by:** a model that tested 699c950e.
- **Shown:** a vote on a market's part of the limit restored the tick size from before a vote that had passed meanwhile.
- **Cause:** a listing always names sizes, and `activateListing` applied them to open markets too.
- **Fix:** in rules version 6, they apply only to a market that opens. `vote-listing` refuses other sizes for an open market, and names `vote-market`. The audit checks it.
- **Rejected:** letting the CLI read the scheduled sizes. A vote on sizes needs no notice, so it can pass after the listing and still activate first.
- **Tests:** `TestListingKeepsTheVotedSizesOfAnOpenMarket` and `TestListingVoteRefusesNewSizesForAnOpenMarket`.
