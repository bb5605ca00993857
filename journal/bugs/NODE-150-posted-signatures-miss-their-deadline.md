# NODE-150: a corrected post was ignored while the blocks were full

- **Found by:** simulation seed 4680, at 4a42f33.
- **How it showed:** Batch 45 of block 47 was not pending before block 52, although a threshold could use the posts (G4).
- **Cause:** Three signers posted invalid signatures, were repaired, and had valid ones in block 51. An invalid signature stops the verification
  of its sender until the next recovery round. Only a block with room for the oldest batch opens one, and blocks 49 to 51 were full of earlier batches.
  So every node held a threshold of valid posts, and verified none of the three.
- **Fix:** After each block, a signer whose post was invalid may cause another verification.
- **Same mistake elsewhere:** Direct and forwarded shares are sent again in recovery rounds and after a reconnection, and G4 does not depend on them. They are unchanged.
- **Cost:** A faulty signer that keeps posting costs one verification for each batch and block also while blocks are full, as it did in a stall.
- **Test:** `TestCorrectedPostCompletesABatchWithoutARecoveryRound` fails without the fix. Seed 4680 runs identically up to block 51, and then passes.
