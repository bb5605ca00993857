# FLAKY-9: a browser test counted fills before a node changed its branch

**Found** by CI at 824dd01. In the split test of `web/e2e/forks.test.ts`, a page showed a provisional fill that its node had lacked a moment earlier.

**Cause.** Since the fix of NODE-85, a node on the competing branch changes to the lower one within the block. The test counted each node's fills once, possibly before that.

**Fix.** It first requires that all nodes have one state hash. Its other assertions are unchanged, and it still repeats until the ledger reverses a result that the pages showed.
