# API-2: Reserves of another branch

**Found by:** A model that tested the read path.

**How it showed:** `/v1/reserves` reported a false shortfall after a fork.

**Cause:** The balance and the branch check came from different sources.

**Fix:** The ledger returns the block hash with the balance, and the node compares it. API-23 covers a halted node.

**Cost:** A replica of an earlier release names no hash, so the race remains until it is upgraded.

**Tests:** `TestReservesRefuseTheBalanceOfAnotherBranch`. A later check removed the fix and saw the failure.
A gateway that read only a follower replica gave 961 exact answers, and no other, during 30 forks that dropped transactions.
