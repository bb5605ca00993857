# PEERS-2: idle readers keep signers and mirrors from catching up

- **Found by:** a model that tested ways to stop payouts.
- **How it showed:** With 120 unread downloads of a 3 MB block, every stream ended at an old 4 MB block, and payouts stopped.
- **Cause:** All downloads of stored blocks shared one budget, which evicts its largest holder.
- **Fix:** As for [PEERS-1](PEERS-1-idle-uploads-evict-signers.md): a budget for each class, and stalled downloads go first.
- **Cost:** Up to 256 MiB for each of the three classes.
- **Test:** `TestSmallerPublicDownloadsDoNotEvictThoseOfSignersOrListedClients`, `TestManySmallStalledTransfersDoNotEvictALargerOne`.
