# OPS-6: a false G2 violation after `notice_blocks` was raised

**Found by** a model that tested the operators' tools. **Promises:** O8.

**How it showed.** The audit reported "changed after 84 blocks of notice, expected 200" for two valid votes.

**Cause.** The same as [CORE-5](CORE-5-audit-rejects-valid-notice.md)'s.

**Fix.** See there.

**Test.** `TestVoteNeedsOnlyTheNoticeOfTheBlockInWhichItPasses`.
