# LEDGER-25: a leader that returned before the election stopped blocks for 12 s

**Found** by a model that tested the ledger's fixes. The leader was killed, and started at once without its watermark, beside two healthy replicas.

**Cause.** It found no leader and adopted the newest log. The fix of KNOWN-4 made every adoption wait for the nodes' heads.

**Fix.** An adoption waits only if no majority is confirmed, or if another replica waits.

**Cost.** None.

**Tests.** `TestAdoptionAwaitsHeadsUnlessAMajorityIsConfirmed`.
