# LEDGER-20: `ledger recover` refused a repaired single replica for ever

**Found** by a model that tested the ledger's fixes. The operator had restored a damaged table, and the replica served every block. After the next reboot it could not be recovered.

**Cause.** The fix of LEDGER-17 refused every directory with `chain/corrupt`, and nothing removes that marker on a single replica.

**Fix.** The command reads the whole chain if the marker exists, and removes the marker if that succeeds.

**Cost.** Such a recovery reads every block once.

**Tests.** `TestRecoveryRefusesAChainThatIsMarkedCorruptUntilItIsRepaired`.
