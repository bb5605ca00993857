# OPS-7: an audit resumed from an old state differed from a full one

**Found by** a model that tested the operators' tools. **Promises:** O9.

**How it showed.** A state of 4d932fe gave a G2 violation that a full audit did not.

**Cause.** Checks had changed while the state's version stayed 2.

**Fix.** The version is 3. For a state of version 2, the audit verifies the checksum and the genesis, replays from the start block and replaces the file.
That loses nothing, since all of a state derives from the ledger. Refusing the file would break scheduled audits.

**Cost.** One full replay after the upgrade. Nothing enforces that a later change of a check raises the version.

**Test.** `TestStateOfAnEarlierReleaseIsAuditedAgain` failed before the fix.
