# NODE-83: one signer on an abandoned branch stopped the recovered ones

- **Found by:** a model that tested the ledger's recovery on real processes.
- **How it showed:** One of four signers was paused while a recovery abandoned 200 blocks. When it resumed, the other three loaded its snapshot, served the abandoned state and paid nothing (G4, A1).
  Without a snapshot they stayed `stale`.
- **Cause:** Its signed head raised their ledger height, which never falls.
- **Fix:** Timestamps never decrease along a chain, so a node ignores a peer's head that is higher than its own final block, but older. NODE-81 refuses the snapshot too.
  The tester's case passes, with and without snapshots.
- **Cost:** None.
- **Not covered:** A node that restarts has no recent final block yet ([NODE-82](NODE-82-live-peers-supply-abandoned-blocks.md)). The same holds for the first three blocks after the recovery.
- **Test:** `TestHigherHeadThatIsOlderThanTheFinalBlockIsIgnored`.
