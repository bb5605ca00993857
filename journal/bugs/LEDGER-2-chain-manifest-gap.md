# LEDGER-2: one flipped bit deleted final blocks, and the gap was copied

**Found** by a model that tested the ledger. After a bit of `chain/MANIFEST` was flipped, a replica served a chain without blocks 101 to 600. Two replaced disks copied that gap.

**Cause.** Pebble takes an invalid manifest record for the end of the file, deletes the table that it names, and replays the newer log. Nothing checked the blocks below the snapshot.

**Fix.** A chain with an invalid manifest is first opened read-only, and is refused unchanged if it lacks a block. Every start of a replica, a mirror or `ledger recover` checks that the headers link from block 0. An import refuses a gap.

**Cost.** A start reads and hashes every header. After a torn manifest it reads every block once.

**Tests.** `TestInvalidManifestRecordIsAcceptedOnlyIfNoBlockIsMissing` and `TestChainWithAGapIsDetectedAndNeverImported`.

**Other options.** Refusing every invalid manifest would need an operator after a power loss, which can tear the last record harmlessly.
