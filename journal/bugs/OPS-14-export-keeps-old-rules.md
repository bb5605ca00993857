# OPS-14: the export kept an old rules version

**Found by** a model that tested the operators' tools. **Promises:** G1.

**How it showed.** The successor of a network of 979d1d4 ran rules version 1, with an `orders_max` of 3,000,000.

**Cause.** `Export` copied all frozen parameters.

**Fix.** The successor has the newest version. After version 1 or 2, `orders_max` is at most today's default. `--parameter` overrides both. There is no cost.

**Test.** `TestSuccessorStartsAtTheNewestRulesVersion` failed before the fix.
