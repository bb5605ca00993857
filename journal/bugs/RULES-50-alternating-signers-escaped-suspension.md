# RULES-50: signers that were late in turn were never suspended

- **Found by:** a model that tested the fix of CORE-301, which caused it. No release has it.
- **Shown:** two groups of three of ten signers paused in alternate blocks. Every payout took 2 blocks, and nobody was suspended. With 699c950e, one signer was suspended, and every other payout was on time.
- **Cause:** the fix remembered only who lacked a post in the shortfall's previous block.
- **Fix:** the registry remembers who lacked a post in any block of the shortfall. A signer is late once it lacks one for the second time. The audit keeps its own list.
- **Cost:** in this pattern the suspension comes one block later than with 699c950e. The list still has at most one entry for each signer.
- **Tests:** `TestShortfallSuspendsSignersThatMissEveryOtherBatch`, `TestSuspensionOfAHealthySignerNeedsAnEarlierMissingPost`.
