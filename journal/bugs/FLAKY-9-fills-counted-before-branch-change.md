# FLAKY-9: a browser test counted fills before a node changed its branch

**Found** by CI at 824dd01. In the split test of `web/e2e/forks.test.ts`, a page showed a provisional fill that its node had lacked a moment earlier.

**Cause.** Since the fix of NODE-85, a node on the competing branch changes to the lower one within the block. The test counted each node's fills once, possibly before that.

**First fix.** It required that all nodes have one state hash. That weakened the test: no page was on the competing branch any more.

**Fix.** Two gateways, which have no peers, keep their branches, and the test requires pages on both. An operation that is anchored to the losing branch makes them differ
without chance: its pages must remove a fill in one split, and add one in the next. A fill in a split's first block differs only through the ledger's shuffle, so that case repeats until it does, as before.
