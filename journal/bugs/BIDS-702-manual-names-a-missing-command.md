# BIDS-702: The manual named `kaldera operator proposals`, which does not exist

**Found by:** A model that tested the fix of [RULES-3](RULES-3-scheduled-listing-could-not-be-replaced.md), which had added the sentence to `docs/listing.md`.

**Fix:** It names `kaldera operator list`, which was run with a token that had passed but was not yet in the catalog. No test covers the sentence.
