# REPLICA-4: after the other replicas had moved, one with a corrupt or empty disk never rejoined

**Found by:** A model that tested 699c950e.

**How it showed:** It dialled only the two removed addresses of its flags (L10, L20, L25).

**Cause:** The stored list was lost with `chain/`, and the replica did not listen until it had a copy.

**Fix:** Each request between replicas names its sender's address. During the copy a replica listens, answers 503, and adds those addresses to its contacts. The members keep dialling it, and they prove the producer key by TLS.

**Cost:** Members of release 0.5.0 do not send their address.

**Test:** `TestEmptiedReplicaRejoinsAfterAllThatItsFlagsNameHaveMoved`.

**Rejected:** A second copy of the list outside `chain/` would not help an empty disk.
