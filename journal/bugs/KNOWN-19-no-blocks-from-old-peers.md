# KNOWN-19: an upgraded node without a ledger connection gets no blocks from peers of 4d932fe

- **Found by:** the project's journal.
- **How it showed:** Two of four signers were upgraded and then lost the ledger. Payouts stopped for the whole cut of 35 s, and G4 was given a condition.
- **Cause:** The shard protocol replaced the old download. A node still answered the old requests, but no longer sent any.
- **Fix:** `delivery/download_v2.go` asks one old peer at a time for the block after the head, or for its parent after a fork. The engine's store verifies and
  orders the blocks, and the peer's signed head makes it a route for ledger calls. Restoring the old downloader would have needed its own fork handling and the
  peers' attestations. Peers of c6e7c95 speak the current protocol, so that upgrade has no such gap. Those of 979d1d4 have no relay at all.
- **Cost:** The first block after a cut comes 1.25 intervals after its predecessor. While the ledger pauses, the node sends two small messages every 1.5
  intervals.
- **Test:** `TestNodeWithoutAStreamFollowsVersion2PeersThroughAFork`, `TestFaultyVersion2SourceIsReplaced`, `TestNodeWithAStreamAsksNoVersion2Peer`.
