# CLIENT-63: `tx settle` believed a mistyped `--sequence` or `--lane`

**Found by:** A model that tested the clients.

**How it showed:** The command reported that a delayed withdrawal could never execute. It and its repetition were both paid.

**Cause:** Nothing bound the id to the sender, lane and sequence number, and no node knows a lost transaction.

**Fix:** The hint has a `--checksum` of the four values, which the command requires. The hint of `tx submit` now prints the command too. `SettleTransaction` still trusts the fields of the error that it is given.

**Cost:** The command works only with the arguments of a hint.

**Tests:** `TestSettledTransactionCannotExecuteLater`, which fails without the check.
