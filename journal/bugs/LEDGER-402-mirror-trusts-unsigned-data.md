# LEDGER-402: a restore copied a mirror's damaged attachment, and a failback trusted any ledger

**Found by:** A model that read the mirror's code.

**How it showed:** With one flipped bit in a mirror's attachment, `ledger restore` succeeded, and the ledger served the damaged document. A mirror returned to its first URL although another ledger answered there.

**Cause:** The mirror wrote its manifest before it had the attachment, so the manifest had no checksum. The failback compared an unsigned height.

**Fix:** The mirror records the checksum when it copies the attachment, and copies it again at a start if the checksum is absent or differs. The restore checks it. The failback needs a head that this ledger's producer has signed.

**Cost:** A mirror of an earlier release downloads the attachment and the genesis state once more.

**What remains:** Nothing signs the attachment, so a false upstream can supply a false one.

**No fix is possible for an existing ledger:** `ledger init` puts only the attachment's presence into the description, and nothing of it into block 0. So a mirror of 0.5.0 with a damaged or false attachment is also a correct mirror of a ledger that was
created with those bytes. A restore must accept both or refuse both, and refusing loses a devnet's only copy. A new ledger could commit to the hash, in a new genesis format or a signed route. Neither was built, because only a devnet has an attachment.

**Tests:** `TestRestoreRefusesAMirrorsDamagedAttachmentUntilTheMirrorHasCopiedItAgain` and `TestMirrorReturnsToItsFirstUpstreamOnceThatIsCurrent`.
