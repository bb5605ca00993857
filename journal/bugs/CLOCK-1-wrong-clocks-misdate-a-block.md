# CLOCK-1: replicas with wrong clocks misdate a block (partly fixed)

**Found by:** A model, before 699c950e.

**How it showed:** Two of three replicas restarted with clocks a day ahead. A block was dated a day ahead, and ledger time then stood still for that day.

**Cause:** Only a single replica compared its clock with the signers'.

**Fix:** The leader asks the other replicas for the signers' clocks; [block-time.md](../block-time.md) has the options.

**State:** It waits only 30 s, because traders must be able to cancel while the signers are down. After that, the wrong clocks decide.

**Test:** `TestExpectedFailureTwoWrongClocksDoNotOutvoteACorrectOne`.
