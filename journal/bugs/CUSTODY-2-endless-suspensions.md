# CUSTODY-2: slow signers caused endless suspensions

- **Found by:** a model that tested the changes of custody's authority.
- **How it showed:** With 10 of 26 signers two blocks late, a rotation was sealed every 3 blocks, and no election ran.
- **Cause:** A suspended signer was reinstated for its healthy heartbeat, and then suspended again for its late post.
- **Fix:** Rules version 4 records the posts of suspended signers. A plan by posts reinstates only those that posted in time.
- **Cost:** A missed batch has up to the suspended signers' posts more to verify.
- **Test:** `TestSeedsThatFailUnderVersion3Pass`, seed 274. `TestVersion3ModelChainsKeepTheirHashes` shows the same seed failing under version 3.
