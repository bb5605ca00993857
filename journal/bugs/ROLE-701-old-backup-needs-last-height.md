# ROLE-701: an old backup makes a restore from a complete mirror ask for `--last-height`

**Found by:** A model that [tested](../review-custody-role.md) the fourth fix of [TOOL-33](TOOL-33-restore-ignores-emptied-backup.md), which caused it.

**How it showed:** `ledger restore` refused a complete mirror because its `--backup` was the directory of a killed replica of 0.5.0.

**Cause:** That directory has no record of its height, and its log has no trailer, so it may have held later blocks than the mirror.

**Decision:** The refusal stays, because accepting the directory could omit final blocks without a message. The error names the value of `--last-height`. The changelog had named only mirrors, and now lists this case among the breaks.

**Test:** `TestRestoreFailsForTheTruncatedLogOfAnEarlierRelease` holds the refusal of such a directory. No test has it beside a newer source.
