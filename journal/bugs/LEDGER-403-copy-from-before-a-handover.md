# LEDGER-403: an empty replica copied a chain from before the handover, and never started again

**Found by:** A model that tested the handover of the producer key.

**How it showed:** A replica with only the new key copied from a replica that ran an older backup. It exited, because it lacked the key of that chain's head, and so did each later start, even beside a current replica (L10).

**Cause:** The replica took the first chain that it was offered, and compared the keys only after it had stored it.

**Fix:** A source names the key of its head. An empty replica that lacks that key copies nothing, says which key it needs, and keeps asking the others.

**Cost:** A source of 0.5.0 names no key, so the old behaviour remains with it. The limit of 15 handovers is part of the header's format.

**Test:** `TestEmptyReplicaWithOnlyTheNextKeyCopiesNoChainFromBeforeTheHandover`.
