# CUSTODY-4: an election that could not be confirmed blocked key replacements

- **Found by:** a model that tested the changes of custody's authority.
- **How it showed:** After a vote for a threshold of 80% with 20% stopped, no new key was seated, until payouts stopped.
- **Cause:** Every due change went into one set.
- **Fix:** In rules version 4 the replaced keys rotate alone if no election can be proposed, or if it is not confirmed within 3 blocks.
- **Cost:** Such a replacement takes up to 2 blocks more. Leaves and expulsions still wait for the whole election. Returns did until [CORE-80](CORE-80-election-blocks-return.md).
- **Test:** `TestUnconfirmableThresholdVoteBlocksNoKeyReplacement`, and `TestSeedsThatFailUnderVersion3Pass`, seed 32. `TestVersion3ModelChainsKeepTheirHashes` shows the same seed failing under version 3.
