# NODE-82: peers supply abandoned blocks to a starting node (partly fixed)

- **Found by:** a model that reran the cases of NODE-81 and NODE-83 after their fixes.
- **How it showed:** The peers had the abandoned blocks and had not halted for a `final_fork`. A starting node halted, kept syncing toward their height, or was `stale`.
- **Cause:** The producer signed both branches, and a starting node has no recent block with which to compare a peer's head.
- **Fix:** A node stops announcing its head once an endpoint shows a signed head that is below the node's final block, but newer than the node's head.
  An emptied node then reached the recovered branch in 6 of 6 starts, and a restarted one in 2 of 2.
- **Rejected:** Using the unsigned answers of NODE-80 for that, because a mirror could then silence the nodes behind it.
- **Cost:** One signature check for each probe of an endpoint that is below the node's final block.
- **Open:** A peer gets no such proof if it has no ledger link until the ledger has regained its height. Stop it, or empty its `data/`.
  A model that tested this fix found that no proof exists before the recovered ledger's first block either. Three emptied nodes that started then replayed the abandoned blocks and paid nothing;
  `node82_start_before_first_block.py` is that expected failure.
- **Failed:** Letting the starting node ignore a peer's head that is higher but older than an endpoint's signed head. With `--moved-ledger`, 2 of 3 starts still stayed `syncing`.
  By reading, a peer's status can precede the endpoint's answer, and neither the follower's nor the controller's ledger height can fall.
- **Tests:** `TestHeadIsNotAnnouncedAfterALowerAndNewerLedgerHead` and `node82_peers_on_abandoned_branch.py`, whose `--moved-ledger` shows the open part.
