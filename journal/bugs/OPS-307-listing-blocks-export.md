# OPS-307: a listing could make every export to the spare address fail

- **Found by:** a model that tested 699c950e. **Promises:** O7, O17.
- **How it showed:** The thieves listed a token whose issuer was the public spare address. The export failed with `the issuer of GEM is the custody address`.
- **Cause:** The successor kept that issuer, which no genesis may have. The fix of [TOOL-9](TOOL-9-lapsed-listing-in-successor.md) helps only before the activation.
- **Fix:** An address without a key replaces it. Holders keep the token.
- **Cost:** Nobody can issue more of it, as nobody could through custody.
- **Test:** `TestSuccessorReplacesItsCustodyAddressAsAnIssuerAndTheSummaryNamesEachIssuer`.
