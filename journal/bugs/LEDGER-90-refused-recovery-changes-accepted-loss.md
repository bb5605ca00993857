# LEDGER-90: a recovery without a valid index changed an accepted loss

**Found** by a model that read the fix of LEDGER-81, as its regression; another reproduced it. After `--abandon-lost-blocks`, a second `ledger recover` was refused for its missing `--replica-index`.
It still made the loss conditional, which lets a node on the abandoned branch stop the ledger. The file changed in 2 of 2 runs, and in 0 of 1 at 4ae1d09. No data is lost.

**Cause.** `makeLossesConditional` preceded the check of the index.

**Fix.** It follows that check, and still precedes every write of a watermark. So a directory that its watermark refuses still gets the change, as it would at a start.

**Test.** `TestRecoveryWithAnInvalidReplicaIndexChangesNoAcceptedLoss`.
