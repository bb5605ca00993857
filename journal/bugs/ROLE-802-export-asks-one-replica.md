# ROLE-802: the export accepts `--witness` on one replica (open)

**Found by:** A model that [tested](../review-witness-and-lane-turns.md) the fix of [OPS-300](OPS-300-former-custody-keeps-its-role.md), which did not cause it.

**How it showed:** Two other replicas lacked the flag, and a power loss stopped the ledger, in both runs.

**Cause:** `genesis export` checks only the replica that it asks.

**State:** Open.

**Rejected, by reading:** Asking every URL of `/v1/replicas`: the replicas of a first start or a restore announce none, so the usual ledger would not be checked.
Asking the leader: another replica can collect a resume's reports. A fix needs a new request between replicas, and a later start could still omit the flag.

**Test:** `TestExpectedFailureExportAfterATheftRequiresTheWitnessOnEveryReplica`.
