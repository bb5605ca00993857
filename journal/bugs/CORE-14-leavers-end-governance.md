# CORE-14: departures leave the present owners below the voting threshold, so no vote passes again

- **Promise:** no numbered promise literally (X22 holds). It defeats the runbook's "Absent signer" (O14).
- **A user sees:** every present owner votes to expel an absent signer, and it stays.
- **Trigger:** 3 of 12 equal operators (25%) are gone with their owner keys, and one is suspended. Two healthy operators run `operator leave`, and both are rotated out. `signers_min` is 9; the rest is default.
- **Cause:** `internal/core/registry/election.go`, `proposeSet` and `isOnTime`, require a healthy threshold of the new *active* set (7 of 9). Ballots need over 70% of the *elected* weight (8 of 10).
- **Harm:** by reading, no approval, expulsion, market halt or rules upgrade can pass until an absent owner returns, and no new operator can be admitted to repair it.
- **Repeated:** 2 of 2. **Control** (nobody leaves): 9 of 12 expel it, 1 of 1.
- **Suggested fix** (rules version 4): change 2 of custody/design.md with its correction should close it. Use this script as its test.

Found by a model that tested this part. The bug is open.
