# REPLICA-12: a restart cancelled the recovery of the replica with the shorter log

**Found by:** A model that tested 699c950e.

**How it showed:** Two of three replicas were recovered. One restarted while they waited for the signers, and the ledger asked for `recover` again (L11).

**Cause:** `adoptLog` moved the end of the log, and `OpenStorage` dropped a `Recovery` of another end.

**Fix:** The watermark also records the adopted end. `Recovery.Last` stays, because it states which log the waivers apply to.

**Cost:** A kill between the copy and that write still needs the command again. So does a restart during the very round in which the proposal passes: the proposer then enters its group alone, which ends its recovery.

**Test:** `TestRecoveryOutlastsARestartAfterTheCopyOfANewerLog`.
