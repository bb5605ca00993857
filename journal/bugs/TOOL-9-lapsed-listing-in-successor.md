# TOOL-9: a lapsed listing could be issued in the successor

- **Found by:** a model that tested 699c950e. **Promises:** X35.
- **How it showed:** The issuer created the maximum supply without a vote, and the repeated vote was refused.
- **Cause:** The export dropped the listing's markets, but kept its token.
- **Fix:** The replay records which tokens were activated. The successor omits the others, and renumbers the later ones in its markets and balances.
- **Cost:** A later token can have another index than before. Successors that exist keep such a token.
- **Test:** `TestSuccessorOmitsATokenWhoseListingWasNotActivated`.
