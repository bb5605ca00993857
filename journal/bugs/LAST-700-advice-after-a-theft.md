# LAST-700: a waiting replica gives the wrong advice after a theft

**Found** by a model that tested SHARE-701's fix. After a theft, a relaunch and a power loss, the replica suggests `ledger recover --without-nodes`, which waives every signer's report.
It does not mention `--witness`, which resumed the ledger in that test.

**Cause.** The message predates the custody role. It assumed that the awaited signers are those of the running exchange.

**Fix.** It names the awaited custody account, then `--witness`, and last the waiver with its effect. It suggests no address, because a claimant may be the holder of a leaked key, and an unlisted successor is no claimant.

**Cost.** None.

**Test.** `TestReplicaThatLacksReportsNamesCustodyAndSuggestsAWitnessBeforeAWaiver`.
