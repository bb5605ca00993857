# LEDGER-16: a whole ledger on its former machines replaced final blocks

**Found** by a model that followed the remainders of KNOWN-5 and LEDGER-5. Three replicas were moved, ran, and were started again on their
former machines with their former directories. They signed a final block again although a signer was running. So did a single replica, also
on the machine of its `ledger init`.

**Cause.** Each former watermark matched its directory, and none knew a later incarnation. So the first block did not wait for the nodes' heads.

**Fix.** A leader also waits 10 s for heads if the newest block was 10 s old when its process started. A move of all replicas takes longer
than that, because it includes such a wait. Development ledgers are exempt.

**Cost.** 10 s more without blocks when a leader was started during an outage of over 10 s, or over 10 s after `ledger init`. A failover beside
a healthy majority and a quick restart cost nothing.

**Tests.** `TestNodeCanStopASingleReplicaOnItsFormerMachine`, and `known4_surviving_signer.py --former-machine` with and without `--single`.
`initProductionLedger` now dates its genesis as `ledger init` does.

**Other options.** Waiting at every start would lengthen each upgrade of a single replica. Without a running node, KNOWN-4 remains.
