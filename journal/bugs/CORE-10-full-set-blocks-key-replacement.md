# CORE-10: at 100 seats, a retained leaver and an eligible candidate block every key replacement

- **Promise:** O4 ("a lost key can be replaced while the others reach the threshold"). `proposeSet`'s comment says that waiting leavers block no key replacement.
- **A user sees:** 100 blocks after `replace-key`, with a healthy new node and `settlement` `paying`, custody still has the lost key.
- **Trigger:** plain use. 100 seats, one eligible candidate, and a healthy leaver whose weight the threshold needs. To need only 6 nodes, the script has 4 large running signers and 96 small stopped ones, with `weight_max` set and `suspension_basis_points=0`. Not run with default parameters.
- **Cause:** `internal/core/registry/election.go`, `proposeSet`. The candidate makes 100 nominees. That set is not on time, and retaining the leaver would make 101, so the loop ends with nil. It never tries the set without the candidate.
- **Harm:** lost or exposed keys stay seated. By reading, no suspended signer returns either. A relative of CUSTODY-4; change 4 would free the keys, but not the returns.
- **Repeated:** 2 of 2. **Control** (candidate not approved): the key is seated, 1 of 1.
- **Suggested fix** (rules version 4): drop the smallest candidate for each retained leaver that exceeds `SignersMax`.

Found by a model that tested this part. The bug is open.
