# NODE-3: a starting node takes a syncing peer's height for the ledger's

- **Found by:** a model that tested the signer node.
- **How it showed:** With a silent first endpoint, a node went live at height 22 of 73.
- **Cause:** The first height from any source fixed the start height, and the check of the genesis waited 5 s for the silent endpoint.
- **Fix:** That check is hedged. The node keeps syncing until the endpoints have shown their height, or all have failed once. The saved headers are no lower
  bound, because they are above the ledger after an accepted loss of blocks.
- **Cost:** A node whose endpoints are all silent signs through its peers about 5 s after its start, instead of 1 s.
- **Test:** `TestHeightOfASyncingPeerDoesNotStartTheSigning`.
