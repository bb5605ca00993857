# REPLICA-32: a leaked retired key hid every objection from a restored ledger

**Found by:** A model that tested the fixes of 699c950e.

**How it showed:** A replica returned from a backup that preceded a handover. The retired key posted one low header with a rival handover to `/v1/heads`. After the runbook's `recover --without-nodes`, the ledger replaced a final, paid block beside four running signers, which stayed live (G8, L18). That defeated the fixes of REPLICA-1 and 6.

**Cause:** The replica verified all requests with one `ProducerKeys`, which learned the first final handover that anybody showed. It then refused the nodes' real headers as those of an unknown key.

**Fix:** Each request is verified against the handovers of the replica's own chain. A shown handover is remembered only so that the leader can repeat it, and one to the held next key is never displaced.

**Cost:** After a handover, each request verifies the replica's head and its handovers again: 2 to 16 more signatures.

**What remains:** A restored chain takes the leaked key for the present one, so that key can object to its resume, though it can replace nothing.

**Test:** `TestRivalHandoverOfALeakedKeyHidesNoObjectionAndPreventsNoRepetition`.
