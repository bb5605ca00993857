# LEDGER-400: removed replicas resumed as a second ledger

**Found by:** A model that read the design of resuming. Another showed it with real processes.

**How it showed:** Three replicas were moved to new machines. The old machines then started from backups, and produced other final blocks beside the running ledger (G8).

**Cause:** The backups name only each other, and nobody called a removed replica. To them it was a power loss.

**Fix:** The membership keeps the last 15 removed addresses, and every member sends it to them every 2 s. A replica already asks the members that an announcement names,
so it finds the leader within the 10 s for objections and stays out.

**Rejected, by reasoning:** Completing a removal only once a threshold of the signers has synced a later block. It does nothing for a ledger without signers or for restored signers,
and a removal would wait while signers are down, although the replica is gone by then.

**Cost:** Each member dials each removed address every 2 s, for as long as it is listed. The stored membership has one more field, which 0.5.0 ignores and drops at its next change.

**What remains:** If no member runs or can be reached, the removed replicas receive exactly what they would after a power loss, when they must resume (L10). Only a signer's later block then stops them.
The same holds for a removal under 0.5.0, for backups at other addresses, and after a handover, because a backup with the retired key cannot authenticate the members.

**Tests:** `TestRemovedReplicaThatReturnsWithABackupLearnsOfItsRemoval` and `ledger400_removed_replicas_resume.py`, whose option `--stopped` shows what remains.
