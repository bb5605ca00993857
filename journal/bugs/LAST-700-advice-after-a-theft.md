# LAST-700: a waiting replica gives the wrong advice after a theft

**Found** by a model that tested SHARE-701's fix. After a theft, a relaunch and a power loss, the replica suggests `ledger recover --without-nodes`, which waives every signer's report.
It does not mention `--witness`, which resumed the ledger in that test.

**State.** Open, with no attempt at a fix and no test.
