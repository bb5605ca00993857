# NODE-400: a node did not check custody's authority on a pruned ledger

- **Found by:** a model that read the pruning code.
- **How it showed:** A genesis with a false signing key was accepted if the ledger had pruned the start block and custody was no priority account.
- **Cause:** The ledger keeps old account records only for priority accounts, and the node skipped the check for any other.
- **Fix:** The node then finds custody's last authority change in the archived blocks, whose hashes it follows back from the genesis's start block, and exits on a mismatch. It runs meanwhile, so an outage of the archive only postpones the check.
- **Rejected, by reasoning:** Keeping every account's first record, which would not help a ledger that has already pruned. Checking only with an empty data directory, because the second start would then pass.
- **Cost:** Each start of such a node reads one archived block, usually. Custody's coins and sequence need every earlier block, so only `genesis verify` checks them there.
- **Tests:** `TestNodeRefusesAFalseAuthorityWhoseRecordIsPruned`, and `TestNodeChecksCustodysAuthorityAfterTheStartBlockIsPruned`, which replaces the expected failure.
