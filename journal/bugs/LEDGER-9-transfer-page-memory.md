# LEDGER-9: one reader exhausted a replica's memory

**Found** by a model that tested the ledger. 600 unread pages of 12 MB took the leader to 3 GiB.

**Cause.** A page was bounded by its count alone, and no budget covered responses.

**Fix.** A page ends after 512 KiB. Lists are encoded inside their slot, and the unsent ones of a route share 64 MiB.

**Cost.** A page with long memos has fewer transfers than `limit`; its cursor continues.

**Tests.** `TestPageOfLongMemosEndsEarlyAndOmitsNothing`.
