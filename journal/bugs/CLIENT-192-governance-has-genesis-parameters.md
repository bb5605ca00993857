# CLIENT-192: `operator list` printed the genesis parameters of a restarting node

**Found by:** A model that tried the places where RECORD-6's report suspected the same mistake.

**How it showed:** The gateway restarted between the command's two reads. The output had `rules_version` 1 instead of 2, and no mark. `trade-key revoke` was right during the same restart.

**Cause:** A syncing node answers `/v1/network` from the genesis, and `GetGovernance` combined that with the current signers.

**Fix:** The second read needs the height of the first.

**Cost:** The command fails if its only node restarts between the reads.

**Test:** `TestGovernanceNeverHasTheGenesisParametersOfASyncingNode` fails without the fix.
