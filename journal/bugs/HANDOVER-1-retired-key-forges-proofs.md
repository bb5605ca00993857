# HANDOVER-1: a leaked, retired producer key forges proofs (partly fixed)

**Found by:** A model that tested the [handovers](../producer-handover.md), before 699c950e.

**How it showed:** A balance proof ignored the new network id, so both clients and the CLI accepted the retired key's.

**Fix:** A proof starts from the key of the client's network id, and `balance --verify` stores the id and the handovers that it sees.

**State:** The key can still forge a receipt for a block before its handover, and deceive a client that never saw the handover.

**Test:** `TestExpectedFailureRetiredKeyForgesNoReceiptForAClientThatMissedItsHandover`.
