# LEDGER-172: a signer ended the ledger's wait with the heads of its previous run

**Found** by a model that tested the fix of KNOWN-4. A signer started without its ledger link and followed its peers. Everything else was restored from backups.
The signer regained its link 20 s into the wait, and the ledger still replaced final blocks (G8; 9 of 9 runs on real processes).

**Cause.** A node shows the heads of its previous run until the ledger answers. They matched the restored chain, so the leader counted the signer before it saw the newest heads.

**Fix.** A node that has newer heads shows those first, and the previous ones only after the ledger has accepted them. The tester's script passes with and without `--idle` (one run each).

**Cost.** One more request when the link of such a node returns.

**Test.** `TestFirstVerdictAfterAnOutageIsOnTheNewestHeads`.
