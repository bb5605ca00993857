# NODE-82: live peers supply abandoned blocks to an emptied node (open)

- **Found by:** a model that reran the case of NODE-81 after its fix.
- **How it shows:** The peers had the abandoned blocks and had not halted yet. In three starts, the emptied node halted twice with `final_fork`, and once kept syncing toward the peers' height.
  A recovered node that restarted beside such a peer, halted for a `divergence`, was `stale`. One that keeps syncing signs nothing, which can stop payouts.
- **Cause:** The producer signed both branches, and block delivery accepts either from any elected peer.
- **Not built:** A peer could stop delivering once the ledger contradicts its final block (NODE-80). That answer is unsigned, so a mirror could then silence the nodes behind it.
- **Left to try:** The ledger's signed head proves the same if it is lower than the peer's final block, but newer. The peer could then stop announcing its head.
- **Mitigation:** Stop every node that has the abandoned blocks before emptying one.
- **Test:** `node82_peers_on_abandoned_branch.py`.
