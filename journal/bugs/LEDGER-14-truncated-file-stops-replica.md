# LEDGER-14: a replica with a truncated table does not rejoin (left by the KNOWN-21 fix, c2e6f24)
- Promise: L10.
- Seen: the start exits with 1: `object size mismatch (chain/000016.sst): 703 (disk) != 1407 (MANIFEST)`.
- Trigger: a half or empty `*.sst` in `chain/` or `raft/`, as after an interrupted restore. Also a lost `marker.format-version.*` (`database already exists and is not pristine`).
- Cause: store/database.go `openWithOptions` maps only fs.ErrNotExist to errCorrupt. `IsCorruption` is false for these two errors, so `openOrReplace` returns them.
- Harm: one replica is down until an operator empties it. No data loss.
- Repeated: 6 of 6 variants.
- Fix: wrap the size mismatch and pebble.ErrDBNotPristine in errCorrupt. By reading only: the "found entry, expected entry" and decoding errors of RaftLog.loadContents need it too.

Found by a model that tested this part. The bug is open.
