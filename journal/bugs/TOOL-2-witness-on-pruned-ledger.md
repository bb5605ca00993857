# TOOL-2: a pruned ledger with `--witness` could not start again

**Found by:** A model that tested 699c950e.

**How it showed:** After a power loss it exited with `with an explicit authority at height 75: pruned` (L10, L18). A handover would have failed the same way.

**Cause:** `loadCustody` searched the account's history to rank it, and pruning keeps that only for priority accounts.

**Fix:** A single candidate is not ranked. Several candidates are always priority accounts.

**Cost:** None.

**Test:** `TestPrunedLedgerFindsAWitnessWithoutPriority`.
