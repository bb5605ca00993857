# CORE-301: a signer was suspended after 3 s

- **Found by:** a model that tested 699c950e.
- **Shown:** three of ten signers paused for one block, and three others for the next. One of the second group was suspended.
- **Cause:** a shortfall continues across batches, so that signers who are always one block late are found. The signers were classified by the newest batch alone.
- **Fix:** rules version 6 records who lacked a post in an earlier block of the shortfall, and counts only those as late. The audit checks it.
- **Rejected:** a counter for each signer over the whole 6 s. In `fast`, that is 24 blocks, and a slow signer that is sometimes in time would escape.
- **Cost:** 20 bytes of state for each signer without a post, only during a shortfall.
- **Test:** `TestShortfallAcrossBatchesSuspendsOnlySignersThatMissedBoth`.
