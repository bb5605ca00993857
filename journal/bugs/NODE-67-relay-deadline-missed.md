# NODE-67: a post that was accepted and then lost is repeated only after three blocks

- **Found by:** simulation seed 1437.
- **How it showed:** Five signers' posts were reported as accepted and dropped. After their repair, one of them was partitioned from its peers,
  and the threshold needed it. The batch of block 70 was not pending before block 74 (G4).
- **Cause:** A node with a working ledger link repeated a post only after a reconnection, after a fork, or once its block was final.
  The controller did not change after 0ec5444, where the seed passed: other changes only altered the run.
- **Fix:** After each block that lacks a submitted post, the node reads its key's account. If the lane has nothing in the mempool, it posts again.
- **Rejected:** Repeating without that query, as a relayed node does, would add a copy of each post for every congested block.
- **Cost:** One account query for each block while a post is pending, and none if another post is due anyway.
- **Test:** `TestPostThatTheNextBlockLacksIsRepeatedUnlessTheMempoolHoldsIt`. The seed passes.
- **On real processes:** Without peer links, an endpoint accepted and dropped the first posts of three of four signers. Each of three payouts took 5 blocks with c6e7c95, and 3 with the fix.
