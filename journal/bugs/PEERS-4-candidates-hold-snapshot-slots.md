# PEERS-4: four candidates deny all peer snapshots

- **Found by:** a model that tested ways to stop payouts.
- **How it showed:** A signer with an empty `data/` had 30 downloads refused.
- **Cause:** Every operator shared the same four slots.
- **Fix:** Unelected operators have their own. Four faulty signers can still hold those of the signers, who then replay the blocks.
- **Cost:** Up to four more downloads at once.
- **Test:** `TestCandidatesCannotTakeTheDownloadSlotsOfSigners`.
