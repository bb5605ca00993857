# TOOL-8: `ledger restore` preferred a mirror's orphan to an archive's final block

- **Found by:** a model that tested 699c950e. **Promises:** R10, G8.
- **How it showed:** The mirror stopped before a fork. The restore took its two orphans, with status 0.
- **Cause:** It compared the sources' heights, and never their blocks.
- **Fix:** It compares every block, prefers a final one, and refuses two different final ones. A backup is a source of blocks too. See [restore-sources.md](../restore-sources.md).
- **Cost:** It reads the whole archive, also where the mirror has the blocks.
- **Test:** `TestRestorePrefersAnArchivesFinalBlockToAMirrorsOrphan`, `TestRestoreRefusesDifferentFinalBlocksExceptThoseOfAnAbandonedBackup` and `TestRestoreKeepsEveryFinalBlockOfSourcesThatStoppedAtRandomTimes`.
