# LEDGER-5: the first backup of a single replica signed a second history

**Found** by a model that tested the ledger. A backup from between `ledger init` and the first start ran after a reboot without `ledger recover`.

**Cause.** The first start was inferred from the directory, and a backup has the same contents.

**Fix.** `ledger init` writes a watermark that the first start removes. Directories of the development tools carry a marker instead, because a prepared scenario is copied and run many times.

**Cost.** A first start after a reboot, as another user or on another machine needs `ledger recover --without-nodes`. If the ledger never ran where it was initialized, that machine permits one start until its reboot.

**Tests.** `TestBackupFromBeforeTheFirstStartNeedsRecovery`.
