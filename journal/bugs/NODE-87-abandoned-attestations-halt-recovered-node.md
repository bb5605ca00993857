# NODE-87: attestations of an abandoned branch halted a node on the recovered one

- **Found by:** a model that tested the fix of NODE-82 on real processes.
- **How it showed:** Three of four signers still ran on the abandoned branch. An emptied node followed the recovered ledger, and halted for a `divergence`
  31 blocks below the abandoned head, in 3 of 3 runs (N2, O14). At 4ae1d09 it first followed the wrong branch or kept syncing, but ended live.
- **Cause:** The peers withheld only their signed head. They still sent their recent attestations to each new connection.
- **Fix:** A node whose head the ledger has provably abandoned sends its peers no attestations.
- **Cost:** None.
- **Open:** A peer without that proof still sends them; see [NODE-82](NODE-82-live-peers-supply-abandoned-blocks.md).
- **Tests:** `TestNodeOnAnAbandonedBranchSendsAStartingPeerNoAttestation` and `TestHeadIsNotAnnouncedAfterALowerAndNewerLedgerHead`.
