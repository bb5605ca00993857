# LEDGER-18: empty replicas waited for each other

**Found** as a lead by a model that tested the ledger's fixes. After three of five disks were lost and replicas 3 and 4 were recovered, the
ledger served after 22 s. With replicas 0 and 1 recovered it took 1 s.

**Cause.** An empty replica asked the others in the order of their indexes. Another empty one accepts the connection and never answers, which cost 10 s each.

**Fix.** It asks all at once, and copies from the first that answers.

**Cost.** Up to three more small requests at such a start.

**Remaining delay.** An attempt waits for every answer. So if four empty replicas start before the one with the ledger, all serve after 10 to 15 s, and after over 30 s with c6e7c95 (2 of 2 runs each).

**Tests.** `TestEmptyReplicaAsksAllOthersAtOnce`, and `ledger18_slow_recovery.py` (in commit e4885ee) on real processes.
