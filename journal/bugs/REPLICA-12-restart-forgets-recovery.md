# REPLICA-12: a restart cancelled the recovery of the replica with the shorter log

**Found by:** A model that tested 699c950e.

**How it showed:** Two of three replicas were recovered. One restarted while they waited for the signers, and the ledger asked for `recover` again (L11).

**Cause:** `adoptLog` moved the end of the log, and `OpenStorage` dropped a `Recovery` of another end.

**Fix:** The watermark also records the adopted end. `Recovery.Last` stays, because it states which log the waivers apply to.

**Second fix:** A kill between the copy and that write still needed the command again. The watermark now gets the source's end before the copy, and a start keeps the recovery
for any log between the two ends. The waivers still apply only to the recovered log. `TestRecoveryOutlastsACrashAtEachWriteOfTheCopyOfANewerLog` shows it.

**Cost:** One more write of the watermark for each attempt to copy.

**Test:** `TestRecoveryOutlastsARestartAfterTheCopyOfANewerLog`.

## A restart just as the proposal passes

The proposer then entered its group alone, which ended its recovery, so the remaining replicas were no recovered majority.

- **Fix:** A recovery lasts until the replica's log has an entry of the new group. A member of a recovered majority leaves a group that can elect nobody, and they propose again.
  It counts for that proposal only once it has left, because until then it may acknowledge an entry.
- **Failed:** Leaving after every 6 s without a leader. Each query waits for the absent replica, so the second member needed 8 s to enter, and the two took turns for ever.
  A member now stays while another still has the nonce with which it can enter.
- **Test:** `TestRecoveryOutlastsARestartJustAsTheProposalPasses`, in the simulation. Both of its cases fail without the fix.
