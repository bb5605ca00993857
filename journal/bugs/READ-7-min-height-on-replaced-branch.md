# READ-7: a trader's read came from the branch that its final call had replaced

**Found by:** A model that tested 699c950e.

**How it showed:** After a split and a failover, a final fill of 1 KAL was followed by a balance of 0 that was not stale (C7).

**Cause:** The clients required only the including height, because they adopt no height above a signed header, and a stream sends none with finality. The replaced branch has a block at that height too.

**Fix:** After a final outcome whose including height has a signed header, reads require that height plus 2.

**Cost:** A node that falsely claims finality delays reads by up to two blocks. A provisional outcome still requires only its height.

**Rejected:** Allowing any final outcome two blocks above the newest header. A client without a header then required a height that nothing had proved.

**Test:** `TestReadsAfterAFinalOutcomeExcludeAReplacedBranch`, and a test in `trust.test.ts`. Three older tests expected the including height and now expect the higher one.
