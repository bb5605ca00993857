# RULES-3: no vote could replace a scheduled listing

- **Found by:** a model that tested 699c950e.
- **Shown:** a listing passed with a wrong issuer, who then received the whole supply. A mistyped activation height blocked every vote on the token.
- **Cause:** `validateListing` refused any vote on a token with a scheduled listing.
- **Fix:** in rules version 6, the vote replaces it: the markets, their terms, the initial supply and the activation.
- **The first fix kept the issuer, the decimals and the maximum supply.** They entered the proved catalog three blocks after the vote, and `LatestCatalog` adopts only a catalog that extends its own.
- **Second fix:** a new token enters the catalog two minutes before its activation. A vote corrects it in place while no listing adds it within three blocks, so an id still has one meaning on every branch.
  The entry height is stored, because a replacement inside those blocks must not postpone an entry that a fork has already shown.
- **Rejected on paper:** changing a proved entry, which stops the clients of 0.5.0 from learning any later listing; and an entry at the activation, before a checkpoint could prove it.
- **Cost:** the page and `/v1/markets` show a new token's markets as `scheduled` for two minutes instead of the whole notice, and no vote on such a market's sizes or delisting is possible before that. Such a listing's encoding grows by up to 11 bytes.
- **What remains:** a later listing that enters first takes the token with it, because the catalog is a prefix of the passed entries.
- **Tests:** `TestVoteCorrectsATokenUntilItsCatalogEntryIsDue`, `TestVoteReplacesAScheduledListingExceptItsCatalogEntry` and `TestListingVoteReplacesAScheduledOneWithTheSameToken`. The simulation corrects tokens and compares the catalogs of all branches,
  and the audit checks replacements and the activated entry. `TestCatalogAgreesWithTheReference` compares random votes, forks and restarts with a model of the catalog.
