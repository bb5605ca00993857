# LEADS-813: an upgraded node's statement keeps `bond_release` for fees

**Found** by a model that tested the upgrade to bd14aac3. For a closing that 0.5.0 had indexed, one node's statement said `bond_release` and another's `fee_claim`. The amounts were equal.

**No new bug.** This is the stated cost of [the fix of that label](fees-labelled-bond-release.md): a record of 0.5.0 does not say whether it credits fees, and stored records open unchanged.
Rebuilding every history for one label would cost each node a replay from the genesis. Rows and balances are right, and the changelog now names the difference. It has no test.
