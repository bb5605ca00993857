# NODE-26: one flipped bit in a replica's `ledger.json` stopped all payouts

**Found** by a model that tested nodes. "COIN" became "COIO" on one of three replicas. Once it led, it refused every COIN transfer as malformed, and blocks continued.
A flip that broke the JSON kept the replica down.

**Cause.** The file had no checksum, and was not among the data that a replica replaces.

**Fix.** It has a checksum. One of several replicas renames a damaged file and copies it from another. A single replica and a mirror refuse to start.

At first the copy then failed for ever if `faucet.key` was damaged too, which a model found with the promise check. It now renames an unreadable
`faucet.key` or `accepted-losses.json` first (`TestReplicaWithDamagedConstantFilesCopiesThemAll`). A damaged `faucet.key` alone still stops the start with an error.

**Cost.** The file cannot be edited by hand. The first start adds the checksum to a file of an earlier release, and so does not notice earlier damage.

**Tests.** `TestDamagedManifestIsCopiedFromAnotherReplica` and `TestManifestOfAnEarlierReleaseGetsAChecksumThatStopsASingleReplica`.
