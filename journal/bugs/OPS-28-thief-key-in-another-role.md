# OPS-28: a thief's key escaped the export in its other role

- **Found by:** a model that read the export.
- **How it showed:** The address of a thief's signing key kept its coin claims and a share of the forfeited bonds, and could own an entry. A thief's owner key could be an entry's signing key.
- **Cause:** The export compared owners only with owners, and signing keys only with signing keys.
- **Fix:** It treats the addresses of a thief's owner key, current signing key and seated keys alike.
- **Cost:** None. A thief's unrelated addresses remain unknown to any rule.
- **Test:** `TestKeysOfAThiefKeepNoClaimAndMakeNoEntryInEitherRole`.
