# LEDGER-13: unsigned submissions with an old anchor stopped blocks

**Found** by a model that tested the ledger. 100 KB/s of invalid transactions left up to 27 s between blocks.

**Cause.** Screening read each anchor's header from the store under the ledger's mutex, before any signature check. Each read decompressed the snapshot, as in LEDGER-12.

**Fix.** Final anchors are resolved outside the mutex, after the signature check, and once for each height.

**Cost.** A transaction with a wrong old anchor costs a signature check before it is refused.

**Tests.** `TestOldAnchorsAreReadOnceAndOnlyOutsideTheLedger`.
