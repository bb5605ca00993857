# OPS-306: `genesis verify` hid who can issue a token

- **Found by:** a model that tested 699c950e. **Promises:** O3.
- **How it showed:** A token with an issuer was printed like one with a fixed supply of 500,000. After the launch, the coordinator issued 900,000,000.
- **Cause:** The summary omitted the fields of listed tokens and markets.
- **Fix:** The text and the JSON of `verify`, `assemble` and `export` have the issuer, the maximum supply and each market's part of the limit.
- **Cost:** The tables have three more columns.
- **Test:** `TestCatalogShowsWhoCanIssueAToken` and `TestSuccessorReplacesItsCustodyAddressAsAnIssuerAndTheSummaryNamesEachIssuer`.
