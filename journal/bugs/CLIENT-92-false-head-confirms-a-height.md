# CLIENT-92: A node's false head replaced its own false height

**Found by:** A model that attacked the fix of CLIENT-85.

**How it showed:** The first of three nodes added 1,000,000 to an account's height and 999,900 to its status. An unsigned file of block 26 expired after block 1,028,726.

**Cause:** `confirmHeight` returned the highest of the lower heads, including the lying node's.

**Fix:** It prefers a head that a second node has nearly reached. An unsigned file's expiry uses CLIENT-91's `compareWithHeads`. The tester's script passes.

**Cost:** If only two nodes answer and one is over 20 blocks below the account's height, no file is written.

**Tests:** `TestOneNodeCannotExtendTheExpiryOfAnUnsignedTransaction` and `TestOverstatedHeightIsNotRevisedToTheSameNodesHead` fail without the fix.
