# NODE-97: restarted peers still attested an abandoned branch

- **Found by:** a model that tested the fix of NODE-87 on real processes.
- **How it showed:** Three of four signers restarted on the abandoned branch. An emptied node on the recovered one halted for a `divergence` at their height (N2, O14).
- **Cause:** The proof of an abandoned branch needs the head's timestamp. A snapshot has none, and no block followed it.
- **Fix:** Such a node uses the timestamp of its previous run's head, from `ledger-heads.json`. The tester's case passed 2 of 2 runs, and 3 of 3 with the peers restarted last.
- **Cost:** That file is read twice at a start.
- **Open:** By reading, a peer still attests until it has that proof, and gets none if the file is absent or below its snapshot; see [NODE-82](NODE-82-live-peers-supply-abandoned-blocks.md).
- **Tests:** `TestSnapshotIsAbandonedIfALowerLedgerHeadIsNewerThanThePreviousHead` and `TestFollowerOfARestartedNodeGetsThePreviousHead`.
