# TOOL-11: a fork after a restore replaced a final block

- **Found by:** a model that tested 699c950e. **Promises:** R11, L3.
- **How it showed:** After a restore that lacked two blocks, the first fork replaced the restored head, and every node halted with `final_fork`. READ-11 is the same bug with `ledger fork`.
- **Cause:** `Ledger.CanFork` derived finality from the stored head, but the lost blocks had made that head final.
- **Fix:** No fork replaces a block of an earlier epoch than the leader's.
- **Cost:** `ledger fork` is refused until the resumed ledger has produced as many blocks as the fork's depth.
- **Test:** `TestForkReplacesNoBlockOfAnEarlierEpoch`. `TestRecoveryAcceptsADifferentBlockOnlyAfterAFork` made such a fork. It now expects the refusal, and makes its checks one block later.
