# OPS-9: the export reverted voted market sizes

**Found by** a model that tested the operators' tools. **Promises:** O7.

**How it showed.** The successor had the first genesis's tick size, lot size and minimum order.

**Cause.** `Export` took the catalog of the halted genesis.

**Fix.** It takes the registry's catalog. A genesis cannot hold a halt, so the report names each halted market that opens again. There is no cost.

**Test.** `TestSuccessorKeepsVotedSizesAndNamesTheMarketsThatReopen` failed before the fix.
