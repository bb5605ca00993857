# CORE-303: one deposit a block starved the full batch of a custody without priority

**Found by:** A model that tested 699c950e.

**How it showed:** The ledger listed only another priority account. A batch of 500 withdrawals stayed in the mempool for all 120 observed blocks, and settlement froze (X12).

**Cause:** The ledger selected the earliest transaction with transfers only if it had no priority account at all.

**Fix:** While the account with priority has no authority, refuses transfers or has sent nothing for 2 minutes, the earliest anchored transaction with transfers of an account with an authority goes before other transfers.

**Cost:** Anyone can send such a transaction, so it goes first in at most every second block ([LEDGER-300](LEDGER-300-imitated-batches-exclude-transfers.md)).

**Tests:** `TestBatchWithoutPriorityPassesDepositsOnlyWhileCustodyIsInactive`.

**What remains:** Thieves who keep a former custody active can still starve a successor without priority, until `--witness` names it.
