# OPS-10: A vote on a market's sizes broke verified offline signing

**Found by:** A model that tested the operators' tools.

**How it showed:** `tx sign --genesis` refused every file.

**Cause:** Whole catalogs were compared, including the sizes that votes change.

**Fix:** Only assets, pairs and the bond asset are compared.

**Cost:** None.

**Tests:** `TestVoteOnSizesLeavesAFileValid`.
