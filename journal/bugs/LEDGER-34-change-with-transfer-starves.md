# LEDGER-34: an authority change with a transfer was overtaken in every block

**Found** by a model that tested the ledger's fixes. On a ledger with 1,000,000 keys, the oldest change waited for all 100 blocks of a run, none of them congested.

**Cause.** The fix of LEDGER-24 gave a block's 128 keys to the changes without transfers first.

**Fix.** That pass runs only in a congested block. If it omits the oldest change, that one needs none of the 128 keys. Reserving them would let one change that gets no space stop all others.

**Cost.** A congested block can add up to 128 more keys.

**Tests.** `TestOldestChangeWithATransferIsNotOvertaken`.
