# CORE-5: the audit reported a valid vote as a violation of G2

**Found by** a model that tested the state machine. **Promises:** O8, X23.

**How it showed.** One vote raised `notice_blocks`. Another had passed with the earlier notice and activated later. Every audit of that chain then failed.

**Cause.** `checkParameters` used the notice at the activation, and the rules use the notice at the passing.

**Fix.** Each decision stores the notice that its own block required. There is no cost.

**Test.** `TestVoteNeedsOnlyTheNoticeOfTheBlockInWhichItPasses` failed before the fix.
