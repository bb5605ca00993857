# RULES-3: no vote could replace a scheduled listing

- **Found by:** a model that tested 699c950e.
- **Shown:** a listing passed with a wrong issuer, who then received the whole supply. A mistyped activation height blocked every vote on the token.
- **Cause:** `validateListing` refused any vote on a token with a scheduled listing.
- **Fix:** in rules version 6, the vote replaces it: the markets, their terms, the initial supply and the activation.
- **Not fixed:** the issuer, the decimals and the maximum supply stay. They enter the proved catalog a few blocks after the vote, and `LatestCatalog` adopts only a catalog that extends
  its own. A running client would keep the old issuer, and never learn of another listing. So the reproduction, which expects the second issuer, still fails.
  The owners can now withhold the supply from a wrong issuer, but the symbol stays taken.
- **Tests:** `TestVoteReplacesAScheduledListingExceptItsCatalogEntry` and `TestListingVoteReplacesAScheduledOneWithTheSameToken`. The simulation's listings replace one another, and the audit checks replacements.
