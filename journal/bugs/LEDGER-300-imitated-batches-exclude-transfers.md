# LEDGER-300: imitated batches excluded every other transfer

**Found by:** A model that tested the fixes of 699c950e. The change to [one custody account](../ledger-custody-succession.md) caused it, and no release has it.

**How it showed:** An account with 50 COIN rotated its key and sent anchored transactions of 500 transfers to itself. They excluded a transfer of an account with 1,000,000 COIN
for all 60 filled blocks, where 699c950e took 1 (L5). It showed before a launch, after a closing, on an idle exchange with `checkpoint_interval_blocks=400`, and for the former
custody's keys once `--witness` named a successor.

**Cause:** While custody was inactive, the fix of [CORE-303](CORE-303-deposits-starve-batch-without-priority.md) selected the earliest apparent batch first in every block, whatever its sender's balance.

**Fix:** The block after such a selection goes by balance and age alone. The same transfer now takes 2 blocks.

**Cost:** Under steady deposits, an exchange without priority pays a full batch in every second block. A filler can still delay a transfer by one block.

**Tests:** `TestImitatedBatchesTakeTheTransferSlotsOfAtMostEverySecondBlock`.
