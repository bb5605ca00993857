# OPS-123: a late deposit made the export fail after the handover

- **Found by:** a model that tested the operators' tools on real processes.
- **How it showed:** An entry bonded its owner's share of the forfeited bonds. The export handed custody over, and then wrote no genesis, also when repeated (O2).
- **Cause:** A deposit between the first check and the handover became a second claim, and reduced that share.
- **Fix:** A bond must come from the owner's frozen balance, which no later block changes. Other entries are refused before the handover.
- **Cost:** An owner can bond its share only after the relaunch.
- **Test:** `TestLateDepositCannotInvalidateAnAcceptedEntry`.
