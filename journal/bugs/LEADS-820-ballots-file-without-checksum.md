# LEADS-820: a damaged `.ballots` file changed a voided ballot

**Found** by a model that tested the fix of [CORE-801](CORE-801-restart-forgets-voided-ballots.md), which caused it. No release has it.
After one bit of the file had changed, a restarted node listed `voided_height` 36 in `/v1/signers`, and the others 37. No hash changed.

**Cause.** The file had no checksum, and a changed digit is still valid JSON. A voided approval's bond could change in the same way.

**Fix.** The file holds a CRC-32C of its list. On a mismatch the node logs a warning and starts without the list.

**Test.** `TestSnapshotLoadsBesideAnInvalidBallotsFile`, whose new case failed without the fix.
