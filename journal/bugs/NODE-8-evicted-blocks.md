# NODE-8: signers with only peer links never catch up after a long outage

- **Found by:** a model that tested the signer node.
- **How it showed:** Two of four signers returned after 2,100 blocks, stayed `syncing`, and custody stayed frozen.
- **Cause:** Peers served only blocks that their store could retain, and no snapshot is certified while payouts wait.
- **Fix:** A node passes older blocks from its ledger endpoint to an elected peer, without storing them. The messages are unchanged, but both nodes need the
  fix.
- **Cost:** Up to 2 MB/s in and out for each node. A height that the same peer has had before comes at only 64 KB/s, which bounds what a faulty peer can cause.
- **Test:** `TestSourcePassesOnTheBlocksThatItsStoreCannotRetain`.
