# LEDGER-301: a second export took the custody role from the running successor

**Found by:** A model that tested the fixes of 699c950e. The change to [one custody account](../ledger-custody-succession.md) caused it, and no release has it.

**How it showed:** A ledger had two spare addresses. An exchange closed and its successor ran on the first. `genesis export` of the closed exchange to the second succeeded,
and after a power loss the ledger waited for signers that had never run. 699c950e resumed.

**Cause:** Only `genesis assemble` checked the present custody account. An export assumed that it was the exported one.

**Fix:** Both commands make the check, and an export is exempt only for the exchange that it has replayed.

**Cost:** To replace a successor that has started but is neither robbed nor closed, the ledger's operator must use `--witness`.

**Tests:** `TestExportTakesPriorityOnlyFromTheExportedExchange`.
