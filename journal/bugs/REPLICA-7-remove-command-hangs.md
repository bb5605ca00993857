# REPLICA-7: `replicas remove` never returned on the machine of the removed replica

**Found by:** A model that tested 699c950e.

**How it showed:** The replica was removed, and the command waited without end on its 503 (L20).

**Cause:** Replicas of the first start have no URL to which the client could switch.

**Fix:** After a failure, `ChangeReplicas` reads that replica's list. It finishes if it has seen a list without the change, and a later one with it.

**Second fix:** A command that was repeated through an already removed replica still waited, because that replica's list proves nothing about the present.
`/v1/replica` now has `is_removed`, and a command without another URL then fails and asks for `--ledger`.

**Test:** `TestRemovalCompletesThroughTheRemovedReplica`.
