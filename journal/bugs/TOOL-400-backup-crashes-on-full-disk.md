# TOOL-400: a backup or a restore crashed on a full disk

- **Found by:** a model that tested 699c950e.
- **How it showed:** `ledger backup` to a disk of 1 MB ended with `pebble: fatal commit error` and left `backup.partial-*`, so the disk stayed full.
- **Cause:** Pebble ends the process when a write to its log fails, so no deferred cleanup ran.
- **Fix:** Both commands give Pebble a file system on which the first write without space blocks for ever. The command then deletes its partial chain and returns the error.
  Each was run on ten disks of 8 kB to 200 MB. All 12 failures had one error line, and succeeded when repeated on a larger disk.
- **Rejected:** Waiting for space, as a replica does, would hang a scheduled backup.
- **Cost:** The blocked goroutines remain until the command exits.
- **Second fix:** Pebble's wrapper knows only `ENOSPC`, so an exceeded quota still ended the process. So did a disk that filled during a restore's last step, which reopens the finished chain.
  The replicas' own wrapper now serves both errors and that step, after which the restore deletes its chain and manifest. The quota was only injected, never a real one.
- **Tests:** `TestRunUntilFullReturnsTheErrorThatPebbleWouldExitWith`, `TestRestoreThatExceedsAQuotaInItsLastStepLeavesNoLedger`, and the script `tool400_backup_on_full_disk.py`.
