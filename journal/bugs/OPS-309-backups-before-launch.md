# OPS-309: backups from before the launch replaced final blocks that every signer had

**Found by:** A model that tested 699c950e.

**How it showed:** All three replicas returned from backups that preceded custody's handover to the signers, and started before any node. They resumed after 10 s, and replaced the launch and a confirmed deposit (L19, G8).

**Cause:** The old chain has no signers, and a complete set of replicas without signers needed no report.

**Fix:** If the genesis has a priority account, or `--witness` is set, such a proposal stays open. Nodes can object to it, and only an operator's recovery lets it pass.

**Cost:** If all replicas reboot before the launch, they need `ledger recover`, as a single one does. No disk can tell that case from a restored backup.

**Tests:** `TestBackupsFromBeforeTheLaunchWaitForAnObjectionOrAnOperator`, `TestLedgerBeforeItsLaunchResumesAfterARecovery` and `TestReplicasWithAPriorityAccountButNoSignersDoNotResumeByThemselves`.

**What remains:** See [REPLICA-34](REPLICA-34-recovery-before-launch.md).
