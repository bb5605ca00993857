# TOOL-34: `create-accounts` trusted transfers that a fork then dropped

- **Found by:** a model that tested the fix of [OPS-260](OPS-260-create-accounts-with-a-busy-funding-key.md). 699c950e has it too. **Promises:** O2.
- **How it showed:** On a ledger whose forks drop transactions, a run was killed and repeated. It ended with status 0 while up to 930 of 3,000 holders had no account, in 5 of 6 runs. Other runs paid holders twice.
- **Cause:** It listed the accounts at the head, and never waited for those blocks to become final.
- **Fix:** It records the height and branch at which it saw each account, waits for finality, and repeats the round for the accounts of orphaned blocks. It also updates the listing from the blocks before the first attempt.
  All 18 runs then paid each holder once.
- **Failed attempts:** The ledger names no block's hash with an account, and keeps earlier records only of accounts with an authority. Without the update before the first attempt, 1 of 8 runs still paid five holders twice.
- **Cost:** A round of 10,000 holders that creates no account waits two blocks.
- **Test:** `TestCreateAccountsPaysAHolderWhoseAccountAForkRemoves`. Only the script covers the double payment.
