# REPLICA-11: `ledger recover` accepted a chain with a damaged block

**Found by:** A model that tested 699c950e.

**How it showed:** The only remaining chain had a flipped bit in an old block. The command succeeded, and the replica then renamed that chain as corrupt, after the operator had emptied the others (L11).

**Cause:** `Recover` read every record only if an earlier run had left a marker.

**Fix:** It always does.

**Cost:** `ledger recover`, `ledger restore` and the restart of a devnet read the whole stored chain.

**Test:** `TestRecoveryRefusesADamagedBlockThatNoStartReads`.
