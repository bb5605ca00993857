# CORE-10: a full set blocked key replacements

- **Found by:** a model that tested the core.
- **How it showed:** With 100 seats, an eligible candidate and a leaver that the threshold needed, no new key was seated.
- **Cause:** No election could be proposed, and keys rotated only in an election.
- **Fix:** That of [CUSTODY-4](CUSTODY-4-election-blocks-key-replacement.md).
- **Cost:** The same. [CORE-32](CORE-32-candidate-blocks-returns.md) covers the returns of suspended signers.
- **Test:** `TestUnconfirmableThresholdVoteBlocksNoKeyReplacement`, whose second replacement also has no proposed election.
