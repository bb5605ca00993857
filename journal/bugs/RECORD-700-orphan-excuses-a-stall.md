# RECORD-700: an orphan that paid a batch hid a stall on some nodes

**Found by:** A model that ran the promise check on the simulated ledger.

**How it showed:** During a stall, a block paid the batch, and a fork dropped that block. For two blocks, the nodes that had applied it said `paying`, and a gateway that had skipped it said `stalled` (O12).

**Cause:** A fork's blocks count only toward a stall that has begun, and a node decided that from the last block that it had applied.

**Fix:** The report counts from the fork's parent, along the current chain. When a node posts its signatures is unchanged.

**Cost:** A fork whose parent has missed the batch now counts toward a stall, also if an orphan had paid it. Otherwise a fork would end a reported stall, which an existing test showed for the first version.

**Test:** `TestOrphanedPaymentExcusesNoForkDuringAStall`.
