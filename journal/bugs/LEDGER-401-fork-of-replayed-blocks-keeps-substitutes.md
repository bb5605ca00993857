# LEDGER-401: a fork of replayed blocks kept the weight of a substitute that it had removed

**Found by:** A model that read the code.

**How it showed:** Only in a test of the package. A ledger replayed two blocks, as after a restart or an election. In the first an owner named a substitute, and in the second that key signed for custody.
A fork left out the first transaction and executed the second, which then lacked its threshold.

**Cause:** A block names the seats that have signed, not their keys. So a replayed entry looked as if the seats' own keys had signed it.

**Fix:** The replay assumes that each signing seat with a substitute has used it. A fork then judges the entry like any pending one.

**Cost:** If the seat's own key had signed, and the fork removes or replaces its substitute, the seat's weight is lost too. Below the threshold the fork drops the transaction, and the signers submit it again.

**Test:** `TestForkOfReplayedBlocksJudgesTheSubstitutesAgain`, which fails without the fix.
