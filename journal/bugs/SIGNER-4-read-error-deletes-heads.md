# SIGNER-4: one failed read deleted an intact `ledger-heads.json`

**Found by:** A model that tested 699c950e.

**How it showed:** A node started while reads of the file returned EIO. It deleted the file and logged nothing (N17).

**Cause:** `File.Load` took every error for an empty file, which `Writer.Run` removed. By reading, a failed write or sync was repeated only at the next block, and a torn write destroyed the only copy.

**Fix:** After a read error the writer logs, retries and changes nothing, and reports are unsigned. A failed write or sync is repeated from the write, because the kernel may have dropped the pages. `ledger-heads.slots` has two more copies, and one is overwritten only while the other is synced. A file that fails verification is renamed. The snapshot store had the same mistake, and now skips an unreadable file.

**Cost:** A second write and sync for each block, off the signing path, and 16 KiB. A node whose file stays unreadable supports no resume until an operator removes the file.

**Test:** `TestUnreadableFileIsKeptAndReadAgain`, `TestFailedWriteOrSyncIsRepeatedWithoutAnotherBlock`, `TestTornWritesLoseOnlyTheNewestHeader` and `TestNodeSignsNoReportWhileItsSavedHeadsAreUnreadable`.

**Rejected:** Two slots in `ledger-heads.json` itself, because `ledger recover --heads` of release 0.5.0 reads it as one JSON value. Alternating without waiting for the sync, because both slots can then be in flight. Refusing to start, because a node signs payouts even without a disk.
